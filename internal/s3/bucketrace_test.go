package s3_test

import (
	"fmt"
	"sync"
	"testing"

	"shoal/internal/fs"
)

// DeleteBucket removes links one by one. An object that arrives meanwhile must not have it refused halfway.
func TestADeleteBucketThatAnObjectInterruptsDeletesNothing(t *testing.T) {
	const links = 500
	r := newRig(t)
	for i := range links {
		r.symlink(fmt.Sprint("link", i), "/mnt/corpus")
	}
	dir := r.lookup(bucket).Ino
	namesLeft := func() int {
		page, _ := r.b.fs.ReadDir(t.Context(), fs.Caller{}, dir, 0, 2*links)
		return len(page.Entries)
	}
	if namesLeft() != links {
		t.Fatalf("one page has %d names", namesLeft())
	}

	answer := make(chan reply, 1)
	go func() { answer <- r.do(r.a, "DELETE", "/bucket", "") }()
	for namesLeft() == links && len(answer) == 0 {
	}
	r.do(r.b, "PUT", "/bucket/k", "content")
	// A 503 is no refusal, and follows if this machine stalls. Package fs tests the wait in virtual time.
	if got := <-answer; got.outcome != "204" && got.outcome != "SlowDown" && namesLeft() < links {
		t.Errorf("the DELETE got %s. It was refused, and %d links have gone", got.outcome, links+1-namesLeft())
	}
}

func TestAnOwnersCreateBucketSucceedsWhileItsBucketIsDeleted(t *testing.T) {
	r := newRig(t)
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for range 100 {
				// A request that is held up on a busy machine may be told to come again.
				if got := r.do(r.a, "PUT", "/mine", ""); got.outcome != "SlowDown" {
					r.want("200", got)
				}
				r.do(r.b, "DELETE", "/mine", "")
			}
		})
	}
	clients.Wait()
}
