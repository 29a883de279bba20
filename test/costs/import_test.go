package costs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/importer"
	"shoal/internal/parallel"
)

// localFiles returns a source with so many files of a size in each of so many directories.
func (s *scene) localFiles(dirs, each, size int) importer.Source {
	top := s.TempDir()
	for d := range dirs {
		dir := filepath.Join(top, fmt.Sprint(d))
		s.Must(os.Mkdir(dir, 0o755))
		for f := range each {
			s.Must(os.WriteFile(filepath.Join(dir, fmt.Sprint(f)), content[:size], 0o644))
		}
	}
	source, err := importer.Directory(top)
	s.Must(err)
	return source
}

// importWith returns the trips that the slowest importer has taken, and the Ops of all.
func (s *scene) importWith(importers []*client, source importer.Source, to string) (trips, ops int) {
	began := time.Now()
	s.Must(parallel.Each([]int{1, 2}[:len(importers)], len(importers), func(number int) error {
		c := importers[number-1]
		c.meter.take()
		_, err := importer.Run(s.Context(), c.FS, source, to, importer.Options{Part: importer.Part{Number: number, Of: len(importers)}})
		return err
	}))
	for _, c := range importers {
		ops += c.meter.take().ops
	}
	return int(time.Since(began) / trip), ops
}

func TestImportedFilesShareTheirSwaps(t *testing.T) {
	const dirs, each = 8, 500
	withScene(t, clustertest.Options{}, 2, func(s *scene) {
		source := s.localFiles(dirs, each, 4*kib)
		for _, c := range []struct {
			what, to  string
			importers int
			maxOps    float64
		}{{"one importer", "/one", 1, 2}, {"no change", "/one", 1, 1}, {"two importers", "/two", 2, 3}} {
			trips, ops := s.importWith(s.frontends[:c.importers], source, c.to)
			perFile := float64(ops) / (dirs * each)
			if s.Logf("%s: %d trips, and %.2f Ops for a file", c.what, trips, perFile); perFile > c.maxOps {
				s.Errorf("%s may take %v Ops for a file", c.what, c.maxOps)
			}
		}
	})
}

func TestImportedSamplesAreReadFromFewDrives(t *testing.T) {
	const samples, size = 600, 150_000
	withScene(t, clustertest.Options{Enclosures: 24, Drives: 1}, 1, func(s *scene) {
		c := s.frontends[0]
		s.importWith(s.frontends, s.localFiles(1, samples, size), "/samples")
		var reads int
		for i := range samples {
			file, err := c.FS.Find(s.Context(), fs.Caller{}, fmt.Sprint("/samples/0/", i))
			s.Must(err)
			c.meter.take()
			_, _, err = c.FS.Read(s.Context(), fs.Caller{}, file.Ino, 0, make([]byte, size))
			s.Must(err)
			reads += c.meter.take().stripeReads
		}
		if s.Logf("%d samples take %d reads of drives", samples, reads); reads < samples || reads > samples*11/10 {
			s.Error("nearly all must lie on one drive")
		}
	})
}
