package cluster

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	epochGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shoal_cluster_epoch", Help: "Epoch of the latest map that this front-end knows."})
	sessionsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shoal_cluster_sessions", Help: "Live sessions in the map."})
	toleranceGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shoal_cluster_tolerance_drives", Help: "Drives that the metadata and the map can lose, and still be read; -1 if some is out of reach."})
	epochsChosen = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_cluster_proposals_won_total", Help: "Maps that this front-end had chosen."})
	proposalsLost = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_cluster_proposals_lost_total", Help: "Proposals that lost to another, or found no quorum."})
	beatsFailed = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_cluster_heartbeats_failed_total", Help: "Heartbeats that did not reach a quorum of witnesses."})
	rotFound = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_cluster_rot_found_total", Help: "Times that this front-end found bad bytes on a drive that was trusted."})
	avoidedGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "shoal_cluster_avoided_enclosure", Help: "1 for each enclosure that is avoided because it is slow."}, []string{"enclosure"})
	starvedGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shoal_cluster_starved", Help: "1 while this front-end's process is stopped for most of the time."})
	suspicions = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_cluster_slow_suspicions_total", Help: "Times that one enclosure kept this front-end waiting while the others did not."})
	trials = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_cluster_slow_trials_total", Help: "Times that this front-end timed a suspected or avoided enclosure against others."})
	witnessRepairs = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_cluster_witness_repairs_total", Help: "Epochs made to rewrite a blank or rotten witness."})
)
