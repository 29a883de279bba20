package fair

import (
	"runtime/metrics"
	"time"
)

// busyWait is how long goroutines must wait for a processor, on average, for the processors to count as busy.
const busyWait = 500 * time.Microsecond

// WatchProcessors returns a function for Options.IsBusy, which asks Go's scheduler.
func WatchProcessors() func() bool {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	var formerWaits, formerSeconds float64
	return func() bool {
		metrics.Read(sample)
		histogram := sample[0].Value.Float64Histogram()
		var waits, seconds float64
		for i, count := range histogram.Counts {
			waits += float64(count)
			seconds += float64(count) * max(histogram.Buckets[i], 0)
		}
		isBusy := seconds-formerSeconds > (waits-formerWaits)*busyWait.Seconds()
		formerWaits, formerSeconds = waits, seconds
		return isBusy
	}
}
