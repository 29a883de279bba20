// Package restart shows, in virtual time, that a restart costs what was written lately
// and not what is stored, and that outages, drains and recoveries lose nothing.
package restart
