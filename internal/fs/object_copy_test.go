package fs_test

import (
	"bytes"
	"strings"
	"testing"

	"shoal/internal/fs"
	"shoal/test/openbug"
	"shoal/test/stack"
)

// copy reads a source now, and returns the request that puts the given bytes as its copy.
func (s *scene) copy(from, to, data string) request {
	target := s.b.ReadTarget(s.Context(), root, bucket, to)
	source, err := s.b.Head(s.Context(), root, bucket, from)
	s.Must(err)
	return func(f *stack.Frontend, c fs.Caller) error {
		return withDraft(f, []byte(data), func(d *fs.Draft) error {
			_, err := f.PutCopy(s.Context(), c, bucket, to, d, fs.Label{}, nil, fs.Source{Bucket: bucket, Key: from, Object: source, Target: target})
			return err
		})
	}
}

func TestACopyOntoAnotherNameOfItsSourceUndoesNoWrite(t *testing.T) {
	for name, giveName := range map[string]func(*scene) request{
		"hard link":     func(s *scene) request { return s.link("f", "g") },
		"rename":        func(s *scene) request { return s.rename("f", "g") },
		"symbolic link": func(s *scene) request { return s.making("g", fs.Spec{Kind: fs.Symlink, Target: "f"}) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.build("f=old")
				ino, copying := s.ino("f"), s.copy("f", "g", "old")
				s.do(s.write("f", 0, "new"), giveName(s))
				s.either(copying(s.a, s.caller()), fs.ErrChanged, fs.ErrNotFound)
				if g, err := s.b.Head(s.Context(), root, bucket, "g"); err != nil || g.Ino != ino {
					s.Errorf("the old bytes have replaced the new: %v", err)
				}
			})
		})
	}
}

func TestACopyOntoAnotherFileIgnoresChangesOfItsSource(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old g=other")
		copying := s.copy("f", "g", "old")
		s.do(s.write("f", 0, "new"), copying)
		s.expect("f=new g=old")
	})
}

func TestACopyOntoALinkToAnotherFileIgnoresChangesOfItsSource(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old other=other")
		s.do(s.making("g", fs.Spec{Kind: fs.Symlink, Target: "other"}), s.making("h", fs.Spec{Kind: fs.Symlink, Target: "other"}))
		first, second := s.copy("f", "g", "old"), s.copy("f", "h", "old")
		s.do(s.write("f", 0, "new"), first, s.put("f", "newer"), second)
		s.expect("f=newer g=old h=old other=other")
	})
}

func TestACopyOntoADanglingLinkIgnoresChangesOfItsSource(t *testing.T) {
	copyAChangedSourceOntoALink(t, "nowhere")
}

func TestACopyOntoAnAbsoluteLinkIgnoresChangesOfItsSource(t *testing.T) {
	openbug.Certain(t, "DORY1", `the copy is refused because its source has changed`)
	copyAChangedSourceOntoALink(t, "/elsewhere")
}

// S3 starts a refused copy again a few times. If the source is written during each, it answers 503.
func copyAChangedSourceOntoALink(t *testing.T, target string) {
	play(t, func(s *scene) {
		s.build("f=old")
		s.do(s.making("g", fs.Spec{Kind: fs.Symlink, Target: target}))
		copying := s.copy("f", "g", "old")
		s.do(s.write("f", 0, "new"))
		if !s.either(copying(s.a, s.caller()), fs.ErrChanged) {
			s.Fatal("the copy is refused because its source has changed")
		}
		s.expect("f=new g=old")
	})
}

// No order of the requests leaves the old bytes under the target.
func TestACopyUndoesNoNewerSourceThatHasReachedItsTarget(t *testing.T) {
	for name, move := range map[string]func(*scene){
		"rename":           func(s *scene) { s.do(s.rename("d/f", "e/f")) },
		"link":             func(s *scene) { s.do(s.link("d/f", "e/f")) },
		"copy and delete":  func(s *scene) { s.do(s.copy("d/f", "e/f", "new"), s.delete("d/f")) },
		"rename of parent": func(s *scene) { s.do(s.rename("d", "e")) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.build("d/ e/ d/f=old")
				copying := s.copy("d/f", "e/f", "old")
				s.do(s.put("d/f", "new"))
				move(s)
				s.either(copying(s.a, s.caller()), fs.ErrChanged, fs.ErrNotFound)
				if got := s.picture(); !strings.Contains(got, "e/f=new") {
					s.Errorf("the bucket holds %q", got)
				}
			})
		})
	}
}

func TestACopyOfAnUnchangedSourceReplacesANewerTarget(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		copying := s.copy("f", "g", "old")
		s.do(s.put("g", "other"), copying)
		s.expect("f=old g=old")
	})
}

func TestACopyOntoALinkToItsSourceUndoesNoPut(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		s.do(s.making("g", fs.Spec{Kind: fs.Symlink, Target: "f"}))
		copying := s.copy("f", "g", "old")
		s.do(s.put("f", "new"))
		if s.either(copying(s.a, s.caller()), fs.ErrChanged) {
			s.Error("the old bytes have replaced the new")
		}
	})
}

func TestACopyReplacesAHardLinkOfItsUnchangedSource(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		s.do(s.link("f", "g"))
		s.do(s.copy("f", "g", "old"), s.write("f", 0, "new"))
		s.expect("f=new g=old")
	})
}

// The write is paused at each of its steps. Its file has a second name, so it outlives the copy.
func TestASelfCopyFailsOnceNewBytesCanBeRead(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		ino := s.largeFile("f")
		s.do(s.link("f", "g"))
		copying := s.copy("f", "f", "old")
		writing := s.interrupt(pause, s.write("f", 1024, "new"), s.caller())
		isWritten := bytes.Contains(new(pageCache).open(s, s.b, ino), []byte("new"))
		if s.either(copying(s.b, s.caller()), fs.ErrChanged) && isWritten {
			s.Error("the copy has put the old bytes back over some that were read")
		}
		s.either(writing.Wake(), fs.ErrTooOld)
	})
}
