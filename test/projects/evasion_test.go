package projects

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
)

func TestAnUploadThatOutlivesItsProjectCountsInTheNext(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "bucket/"), l.b.addProject("/bucket/p", project.Settings{})))
		upload, err := l.a.startUpload("/bucket/p/f")
		l.Must(errors.Join(err, upload.putPart(1, "12345"), l.b.rename("/bucket/p", "/bucket/former")))
		l.Must(l.b.addProject("/bucket/p", project.Settings{Quota: 5}))
		l.learnUsage()
		l.expectUsage("/bucket/p", project.Usage{Bytes: 5})
		l.expectUsage("/bucket/former", project.Usage{})
		l.refused(upload.putPart(2, "6"), fs.ErrQuota)
	})
}

func TestASparseFileFarPastTheQuotaIsNoPermitToStore(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Quota: 1 << 20}), l.b.build("/p", "dense=123 sparse=1")))
		l.Must(l.b.truncate("/p/sparse", 100<<20))
		l.learnUsage()
		l.Must(l.b.writeAt("/p/sparse", 1<<20, "a file that has just passed the quota can be finished"))

		l.Must(l.b.addProject("/p", project.Settings{}))
		l.learnUsage()
		l.Must(errors.Join(l.b.truncate("/p/sparse", 10<<30), l.b.addProject("/p", project.Settings{Quota: 1 << 20})))
		l.learnUsage()
		l.refused(l.b.writeAt("/p/sparse", 2<<20, "more"), fs.ErrQuota)
		l.Must(l.b.writeAt("/p/dense", 0, "456"))
	})
}

func TestALongCloneByAToolMeetsTheQuota(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Quota: 10}), l.b.mkdir("/source", 0o755)))
		for i, dir := 0, "/source"; i < 60; i++ { // Each directory waits for the one above.
			dir += fmt.Sprint("/", i)
			l.Must(errors.Join(l.b.mkdir(dir, 0o755), l.b.write(dir+"/f", "0123456789")))
		}
		tool := user{l.Start(), root}
		for _, u := range []user{tool, l.a, l.b} { // The front-ends take part in a long clone.
			u.Host.Delay(50*time.Millisecond, 50*time.Millisecond)
		}
		l.refused(tool.clone("/source", "/p/copy", false), fs.ErrQuota)
	})
}

func TestAListingOfPartsBesideAnAbortIsWholeOrFails(t *testing.T) {
	t.Parallel()
	for step, pause := range stack.EveryPause() {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(l.b.build("/", "bucket/"))
				u, err := l.b.startUpload("/bucket/f")
				l.Must(errors.Join(err, u.putPart(1, "1"), u.putPart(2, "2")))
				var parts []fs.Part
				listing := pause(l.a.Host, func() (err error) {
					parts, err = l.a.Parts(l.Context(), root, u.bucket, u.key, u.id)
					return err
				})
				l.Must(l.b.AbortUpload(l.Context(), l.b.caller(), u.bucket, u.key, u.id))
				time.Sleep(time.Second) // Its parts go afterwards.
				if err := listing.Wake(); !errors.Is(err, fs.ErrNoUpload) && len(parts) != 2 {
					l.Errorf("it has %d parts: %v", len(parts), err)
				}
			})
		})
	}
}
