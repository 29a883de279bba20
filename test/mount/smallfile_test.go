package mount

import (
	"io"
	"os"
	"testing"
)

func TestASmallFileThatWasFetchedWholeShowsLaterChanges(t *testing.T) {
	s, _ := newDistantScene(t)
	wantRest := func(file *os.File, want string) {
		t.Helper()
		if got := string(must(io.ReadAll(file))); got != want {
			t.Errorf("read %q, want %q", got, want)
		}
	}
	fetch := func() *os.File {
		s.write(s.there+"/file", []byte("old"))
		file := s.open(s.here+"/file", os.O_RDONLY)
		must(file.Stat())
		return file
	}

	file := fetch()
	s.write(s.there+"/file", []byte("new"))
	must(file.Stat())
	wantRest(file, "new")

	writer := s.open(s.here+"/file", os.O_WRONLY)
	file = fetch()
	must(writer.WriteString("own"))
	wantRest(file, "own")

	file = fetch()
	wantRest(file, "old")
	must(s.open(s.there+"/file", os.O_WRONLY|os.O_APPEND).WriteString("more"))
	wantRest(file, "more")
}
