package fs

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var wideningsTotal = promauto.NewCounter(prometheus.CounterOpts{
	Name: "shoal_fs_widenings_total",
	Help: "Directories that this front-end has widened, because many were creating in them.",
})

var unstableBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "shoal_fs_unstable_bytes_total",
	Help: "Bytes of NFS writes that were answered before they were durable.",
})

var droppedBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "shoal_fs_unstable_dropped_bytes_total",
	Help: "Bytes of those writes that could not be kept, and that their clients must send again.",
})

var revocationsTotal = promauto.NewCounter(prometheus.CounterOpts{
	Name: "shoal_fs_lease_revocations_total",
	Help: "Times that a change to a directory has waited for the leases of native mounts to end.",
})
