// Package csi tests "shoal csi" on a cluster of real processes, with real mounts, and the files in deploy/kubernetes.
package csi
