package tree

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	splitsTotal = promauto.NewCounter(prometheus.CounterOpts{Name: "shoal_tree_splits_total", Help: "Nodes split."})
	movesTotal  = promauto.NewCounter(prometheus.CounterOpts{Name: "shoal_tree_moves_total", Help: "Splits and merges begun to move a busy leaf off a far enclosure."})
	mergesTotal = promauto.NewCounter(prometheus.CounterOpts{Name: "shoal_tree_merges_total", Help: "Merges finished."})
)
