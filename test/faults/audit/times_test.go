package audit

import (
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/s3client"
	"shoal/test/faults/rig"
)

// A front-end stops just after it has acked a WRITE. Nobody writes the file again, so
// its times and its ETag must stay as they are, and a download must match that ETag.
func TestStoppingAFrontendChangesNoFile(t *testing.T) {
	for name, stop := range map[string]func(*local.Node){
		"control": func(*local.Node) {},
		"drained": (*local.Node).Stop,
		"killed":  (*local.Node).Kill,
	} {
		t.Run(name, func(t *testing.T) {
			// With so many chunks, the first are in another page of metadata than the inode.
			const chunks, chunkSize = 400, 1 << 20
			r := rig.Start(t, local.Options{})
			network := r.Interpose()
			s := newScene(r)
			for i := range chunks {
				s.Must("WRITE", s.WriteAt(s.file, i*chunkSize, []byte("a row")))
			}

			r.Phase("a front-end stops after its ack", rig.Dropped)
			network.SlowMetadata(20 * time.Millisecond) // so that it stops before its next update
			s.Must("WRITE", r.Client(0).WriteAt(s.file, chunkSize, s.content()))
			stop(r.Frontends[0])
			network.SlowMetadata(0)
			r.Sleep(settleTime)

			key, reader := s.dir.Prefix+"f", r.Link(1).S3
			before, err := s.Lookup(s.dir, "f")
			s.Must("LOOKUP", err)
			head, err := reader.Head(t.Context(), rig.Bucket, key)
			s.Must("HEAD", err)
			if _, err := reader.Get(t.Context(), rig.Bucket, key, s3client.Range(chunkSize, small), s3client.IfMatch(head.ETag())); err != nil {
				t.Errorf("nobody has written the file since its HEAD, but a GET with that ETag got %v", err)
			}
			after, err := s.Lookup(s.dir, "f")
			s.Must("LOOKUP", err)
			if before.Attr.Mtime != after.Attr.Mtime {
				t.Errorf("nobody has written the file, but its mtime went from %v to %v", before.Attr.Mtime.Time(), after.Attr.Mtime.Time())
			}
		})
	}
}
