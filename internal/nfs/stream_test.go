package nfs

import (
	"bytes"
	"sync"
	"testing"

	nfs3 "shoal/internal/nfsclient"
)

// A short write would overtake the long one before it, and be refused, since the file would not reach it.
func TestWritesIntoHolesAreTakenInTheOrderOfTheirConnection(t *testing.T) {
	const count = 12
	c := newCluster(t)
	other, _, root := c.mountTwice()
	file := must(other.Create(ctx, root, "file", mode(0o644))).Handle
	mount, _ := c.dialDating()
	mount.Cred.Resends = true
	var writes sync.WaitGroup
	var size uint64
	for i := range count {
		offset, data := size, bytes.Repeat([]byte{1}, maxTransfer>>(i%2*4))
		size += uint64(len(data))
		client, isInSocket := mount, make(chan struct{})
		client.Departure = func(nfs3.Date) nfs3.Date {
			close(isInSocket)
			return 0
		}
		writes.Go(func() {
			if _, err := client.WriteIntoHole(ctx, file, offset, data, nfs3.Unstable); err != nil {
				t.Errorf("write %d: %v", i, err)
			}
		})
		<-isInSocket
	}
	writes.Wait()
	must(mount.Commit(ctx, file, 0, 0))
	equal(t, must(other.GetAttr(ctx, file)).Size, size)
}
