package s3_test

import (
	"sync"
	"testing"
	"time"

	"shoal/internal/access"
	"shoal/internal/project"
	"shoal/test/testtier"
)

// A short batch costs little more than a listing at first, so those that get in leave no room for one.
func TestAListingDoesNotWaitBehindManyBatchesOfALimitedProject(t *testing.T) {
	testtier.Long(t)
	t.Run("control", func(t *testing.T) { listBehindBatches(newRig(t), 5) })
	t.Run("many", func(t *testing.T) { listBehindBatches(newRig(t), 100) })
}

func listBehindBatches(root *rig, batchesOfAKey int) {
	const patience = 10 * time.Second
	root.put("d/0", "")
	root.want("200", root.do(root.a, "PUT", "/other", ""))
	var requests sync.WaitGroup
	defer requests.Wait()
	defer root.limit(bucket, project.Share{OperationsPerSecond: 1})()
	root.exhaust(root, "/bucket/d/0")
	for range 4 {
		client := root.as(root.newKey(0, map[string]access.Rights{bucket: access.ReadWrite}))
		for range batchesOfAKey {
			requests.Go(func() { client.do(client.a, "POST", "/bucket?delete", batchOf("d/", 4)) })
		}
	}
	time.Sleep(3 * time.Second) // for them to arrive

	listed := make(chan reply, 1)
	requests.Go(func() { listed <- root.do(root.a, "GET", "/other", "") })
	select {
	case answer := <-listed:
		root.want("200", answer)
	case <-time.After(patience):
		root.Errorf("another bucket's listing has waited for %v", patience)
	}
}
