package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/activity"
	"shoal/internal/admin"
	"shoal/internal/local"
	"shoal/test/testtier"
)

func TestAProjectsLimitsDelayItsClientsAndNoOthers(t *testing.T) {
	testtier.Long(t)
	_, o := startCluster(t, local.Shape{Frontends: 2})
	o.refused("give 1 to 10000", "project", "add", "/corpus", "--weight", "0")
	o.refused("a whole number from 1 up", "project", "add", "/corpus", "--operations", "-5")
	o.store()
	const lookupsPerSecond, roundTripsPerSecond = 50, 2
	object := bytes.Repeat([]byte("limit"), 600<<10)
	o.run("project", "add", "/corpus", "--operations", fmt.Sprint(lookupsPerSecond))
	o.run("project", "add", "/bulk", "--bandwidth", fmt.Sprint(roundTripsPerSecond*2*len(object)), "--weight", "50")
	var bulk admin.ProjectReport
	o.must(json.Unmarshal([]byte(o.run("project", "add", "/bulk", "--quota", "1GiB", "--json")), &bulk))
	if bulk.Weight != 50 || bulk.Bandwidth == 0 {
		t.Errorf("a new quota has changed the share: %+v", bulk)
	}

	nfs, root := o.mount(1)
	corpus, err := nfs.Lookup(t.Context(), root, "corpus")
	o.must(err)
	s3 := o.s3(o.file.AccessKey, o.file.SecretKey)
	var lookups, roundTrips, unlimited atomic.Int64
	loading, stop := context.WithCancel(t.Context())
	var clients errgroup.Group
	defer func() {
		stop()
		o.must(clients.Wait())
	}()
	repeat := func(count *atomic.Int64, request func() error) {
		clients.Go(func() error {
			for ; loading.Err() == nil; count.Add(1) {
				if err := request(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for range 8 {
		repeat(&lookups, func() error {
			_, err := nfs.Lookup(t.Context(), corpus.Handle, "buffered")
			return err
		})
	}
	repeat(&unlimited, func() error { // on the same connection
		_, err := nfs.GetAttr(t.Context(), root)
		return err
	})
	repeat(&roundTrips, func() error {
		if _, err := s3.Put(t.Context(), "bulk", "object", object); err != nil {
			return err
		}
		got, err := s3.Get(t.Context(), "bulk", "object")
		if err == nil && !bytes.Equal(got.Body, object) {
			return errors.New("the object has changed")
		}
		return err
	})

	eventually(t, "both projects to be shown as held back", func() bool {
		var r activity.Report
		o.must(json.Unmarshal([]byte(o.run("top", "--json")), &r))
		return len(slices.DeleteFunc(r.Projects, func(row activity.Row) bool { return row.Held < 0.1 })) == 2
	})
	began := time.Now()
	lookups.Store(0)
	roundTrips.Store(0)
	unlimited.Store(0)
	eventually(t, "the clients to get on", func() bool {
		return lookups.Load() >= 3*lookupsPerSecond && roundTrips.Load() >= 3*roundTripsPerSecond
	})
	// A slow machine only makes these bounds easier to keep. The extra second allows for bursts.
	gotLookups, gotRoundTrips := float64(lookups.Load()), float64(roundTrips.Load())
	if seconds := time.Since(began).Seconds() + 1; gotLookups > seconds*lookupsPerSecond || gotRoundTrips > seconds*roundTripsPerSecond {
		t.Errorf("%v lookups and %v round trips got through in %v", gotLookups, gotRoundTrips, time.Since(began))
	}
	if unlimited.Load() < lookups.Load() {
		t.Errorf("one client outside the project made %d requests, and eight inside it %d", unlimited.Load(), lookups.Load())
	}
}
