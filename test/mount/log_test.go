package mount

import (
	"bytes"
	"context"
	"os"
	"strings"
	"sync"
	"time"
)

// This is tail -f, here and elsewhere, of a log that programs on one machine write line by line.
func aReaderOfAGrowingLogSeesNoZeros(s scene) {
	const maxLines = 25_000
	for name, writers := range map[string]struct{ count, flags int }{
		"appended":   {4, os.O_APPEND},
		"shared":     {4, 0},
		"redirected": {1, 0},
	} {
		var logs []*os.File
		for range writers.count {
			logs = append(logs, s.open(s.here+"/"+name, os.O_WRONLY|os.O_CREATE|writers.flags))
		}
		ctx, stop := context.WithTimeout(s.Context(), 3*time.Second)
		var tails sync.WaitGroup
		for _, dir := range []string{s.here, s.there} {
			tail := s.open(dir+"/"+name, os.O_RDONLY)
			tails.Go(func() {
				for got, at := make([]byte, 1<<20), 0; ctx.Err() == nil; {
					n, _ := tail.Read(got) // It is often at the end.
					if zeros := bytes.Count(got[:n], []byte{0}); zeros > 0 {
						s.Errorf("a read of %s at %d returns %d zeros, which nobody wrote", tail.Name(), at, zeros)
						return
					}
					at += n
				}
			})
		}
		line := []byte(strings.Repeat("x", 79) + "\n")
		var err error
		for i := 0; i < maxLines && ctx.Err() == nil && err == nil; i++ {
			if log := logs[i%len(logs)]; writers.flags == os.O_APPEND {
				_, err = log.Write(line)
			} else {
				_, err = log.WriteAt(line, int64(i*len(line)))
			}
		}
		stop()
		tails.Wait()
		s.check(err)
	}
}
