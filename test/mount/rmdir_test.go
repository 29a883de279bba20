package mount

import (
	"os"
	"testing"

	"shoal/internal/mount/mounttest"
)

// One machine clears a directory whose log is still open there. Another has the directory cached.
func TestAFileMadeAfterItsDirectoryWasRecreatedIsInTheNewOne(t *testing.T) {
	s, _ := newDistantScene(t)
	worker := mounttest.Start(t, s.binary, s.source(), "--dir-cache", "1m").Dir
	s.check(os.Mkdir(s.there+"/out", 0o755))
	s.write(worker+"/out/log", []byte("first run"))
	log := s.open(s.there+"/out/log", os.O_RDONLY)
	s.check(os.RemoveAll(s.there + "/out"))
	s.check(os.Mkdir(s.there+"/out", 0o755))

	s.write(worker+"/out/result", []byte("second run"))
	s.check(log.Close())
	s.wantContent(s.there+"/out/result", []byte("second run"))
}
