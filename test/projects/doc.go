// Package projects tests usage, quotas, the removal of trees and the trash, on a
// simulated cluster and in virtual time.
//
//	SHOAL_TESTS=full go test ./test/projects -run Storm -seeds 500
package projects
