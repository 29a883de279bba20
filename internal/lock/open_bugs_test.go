package lock_test

import (
	"sync"
	"testing"
	"time"

	"shoal/internal/lock"
	"shoal/test/openbug"
)

func TestOneAddressCannotFillTheRoomForLocksThroughManyFrontends(t *testing.T) {
	openbug.OnRequest(t, "LOG19", `one address has left \d+ accounts`)
	for name, count := range map[string]int{"control": 1, "many front-ends": 8} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(w *world) {
				const bytesPerSecond, leastSize, siege, saved = 100, 40, time.Minute, time.Minute
				var sieges sync.WaitGroup
				for i := range count {
					f := w.start()
					f.locks.SetAccountBytesPerSecond(bytesPerSecond)
					sieges.Go(func() {
						for n, start := 1+i, time.Now(); time.Since(start) < siege; n += count {
							l := whole(lock.File(1+n), host(n), lock.Exclusive)
							l.Address = "10.0.0.66"
							w.set(f, released(l), true)
							time.Sleep(50 * time.Millisecond)
						}
					})
				}
				sieges.Wait()
				if accounts, most := len(w.keys(w.start())), int((siege+saved).Seconds())*bytesPerSecond/leastSize; accounts > most {
					w.Errorf("one address has left %d accounts, and may leave %d", accounts, most)
				}
			})
		})
	}
}
