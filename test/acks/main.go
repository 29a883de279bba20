// Command acks finds out whether a cluster keeps what it has acked. Run it on a
// machine of its own, while something else cuts the cluster's power:
//
//	acks -cluster cluster.json -log acks.jsonl -for 5m   # write, and record each ack
//	acks -cluster cluster.json -log acks.jsonl           # check the record again
//
// Each name has one writer, which repeats a request until it is answered, as a
// hard mount does. So the record says exactly what every name must hold. A file
// is checked before each change to it, so that a later write cannot hide the
// loss of an earlier one.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/clusterfile"
)

// An ack is a line of the record.
type ack struct {
	Time time.Time `json:"time"`
	Verb string    `json:"verb"`
	// Files is what the names that it changed now hold; nil for nothing.
	Files map[string]*digest `json:"files"`
}

func main() {
	clusterPath := flag.String("cluster", "shoal-data/cluster.json", "the cluster's `file`")
	logPath := flag.String("log", "acks.jsonl", "the record's `file`")
	bucket := flag.String("bucket", "acks", "a new bucket to write in")
	duration := flag.Duration("for", 0, "write for this long before checking")
	writers := flag.Int("writers", 64, "concurrent writers")
	files := flag.Int("files", 200, "files that each writer keeps")
	flag.Parse()

	ctx := context.Background()
	cluster, err := clusterfile.Load(*clusterPath)
	if err == nil && *duration > 0 {
		err = write(ctx, cluster, *bucket, *logPath, *writers, *files, time.Now().Add(*duration))
	}
	if err == nil {
		err = check(ctx, cluster, *bucket, *logPath, *writers)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func write(ctx context.Context, cluster *clusterfile.Cluster, bucket, logPath string, writers, files int, until time.Time) error {
	file, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	var mu sync.Mutex
	record := func(verb string, files map[string]*digest) error {
		mu.Lock()
		defer mu.Unlock()
		return json.NewEncoder(file).Encode(ack{time.Now(), verb, files})
	}

	group, ctx := errgroup.WithContext(ctx)
	for rank := range writers {
		group.Go(func() error {
			c, err := connect(ctx, cluster, bucket, rank)
			if err != nil {
				return err
			}
			w := &writer{client: c, rank: rank, record: record}
			for err == nil && time.Now().Before(until) {
				err = w.step(ctx, files)
			}
			return err
		})
	}
	return group.Wait()
}

func check(ctx context.Context, cluster *clusterfile.Cluster, bucket, logPath string, readers int) error {
	want, verbs, err := replay(logPath)
	if err != nil {
		return err
	}
	names := slices.Collect(maps.Keys(want))
	failures := make([]error, len(names))
	var group errgroup.Group
	for rank := range readers {
		group.Go(func() error {
			c, err := connect(ctx, cluster, bucket, rank)
			for i := rank; err == nil && i < len(names); i += readers {
				_, _, failures[i] = c.verify(ctx, names[i], want[names[i]])
			}
			return err
		})
	}
	if err := errors.Join(group.Wait(), errors.Join(failures...)); err != nil {
		return err
	}
	fmt.Printf("All %d names are as acked. Acks: %v\n", len(names), verbs)
	return nil
}

// replay returns what each name must hold, and counts the acks.
func replay(logPath string) (want map[string]*digest, verbs map[string]int, err error) {
	file, err := os.Open(logPath)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	want, verbs = map[string]*digest{}, map[string]int{}
	for lines := json.NewDecoder(file); ; {
		var a ack
		if err := lines.Decode(&a); err == io.EOF {
			return want, verbs, nil
		} else if err != nil {
			return nil, nil, err
		}
		maps.Copy(want, a.Files)
		verbs[a.Verb]++
	}
}
