package lifecycle_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/changelog"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/internal/lifecycle"
	"shoal/internal/s3/meta"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

const (
	bucket = "bucket"
	day    = 24 * time.Hour
)

var (
	owner   = fs.Caller{UID: 1000, GID: 1000}
	scratch = []meta.Field{{Key: "kind", Value: "scratch"}}
)

// A scene is a bucket, and a front-end for its users.
type scene struct {
	*stack.World
	*stack.Frontend
	dir     fs.Ino
	changes *changelog.Log
}

func play(t *testing.T, script func(*scene)) {
	stack.Run(t, clustertest.Options{Enclosures: 3}, func(w *stack.World) {
		s := &scene{World: w, Frontend: w.Start()}
		made, _, err := s.Create(w.Context(), owner, fs.Root, bucket, fs.Spec{Kind: fs.Directory})
		w.Must(err)
		s.dir = made.Ino
		script(s)
	})
}

func (s *scene) put(c fs.Caller, key, content string, tags ...meta.Field) {
	s.Helper()
	draft, err := s.Stage(s.Context(), strings.NewReader(content), int64(len(content)), nil)
	s.Must(err)
	defer draft.Discard()
	_, err = s.Put(s.Context(), c, bucket, key, draft, fs.Label{Meta: meta.Encode(nil, tags)}, nil)
	s.Must(err)
}

func (s *scene) setRules(rules ...lifecycle.Rule) {
	s.Helper()
	encoded, err := lifecycle.Rules(rules).Encode()
	s.Must(err)
	s.Must(s.SetSetting(s.Context(), owner, bucket, fs.Lifecycle, encoded))
}

func (s *scene) keys() string {
	s.Helper()
	page, _, err := s.List(s.Context(), fs.Caller{}, bucket, fs.Query{Limit: 10000})
	s.Must(err)
	var keys []string
	for _, listed := range page {
		keys = append(keys, listed.Key)
	}
	return strings.Join(keys, " ")
}

func (s *scene) expect(keys string) {
	s.Helper()
	if got := s.keys(); got != keys {
		s.Errorf("the bucket holds %.200q, want %q", got, keys)
	}
}

// walk applies the rules once through f, as if it were so much later.
func (s *scene) walk(f *stack.Frontend, later time.Duration) error {
	e := &lifecycle.Expirer{FS: f.FS, Now: func() time.Time { return time.Now().Add(later) }, Changes: s.changes}
	_, err := e.Begin(s.Context())
	e.Wait()
	return errors.Join(err, e.Failure())
}

func TestWhatExpires(t *testing.T) {
	play(t, func(s *scene) {
		for _, key := range []string{"keep/a", "off/a", "tmp/a", "tmp/deep/b", "tmpfile", "size/small"} {
			s.put(owner, key, "x")
		}
		s.put(owner, "size/large", "xxxx")
		s.put(owner, "keep/tagged", "x", scratch...)
		s.put(fs.Caller{}, "tmp/roots/a", "x") // in a directory that the owner cannot write
		dir, _, err := s.Lookup(s.Context(), owner, s.dir, "tmp")
		s.Must(err)
		for name, target := range map[string]string{"file-link": "../keep/a", "dir-link": "../keep"} {
			_, _, err = s.Create(s.Context(), owner, dir.Ino, name, fs.Spec{Kind: fs.Symlink, Target: target})
			s.Must(err)
		}
		_, _, err = s.Create(s.Context(), owner, dir.Ino, "restored", fs.Spec{Kind: fs.Regular, Attrs: fs.Change{Mtime: new(fs.Time(1))}})
		s.Must(err)
		s.setRules(
			lifecycle.Rule{Enabled: true, Prefix: "tmp/", Days: 2},
			lifecycle.Rule{Enabled: true, Prefix: "tmp/dir-link/", Days: 2},
			lifecycle.Rule{Enabled: true, Prefix: "size/", LargerThan: new(int64(1)), Days: 2},
			lifecycle.Rule{Enabled: true, Tags: scratch, Days: 5},
			lifecycle.Rule{Prefix: "off/", Days: 1},
		)
		all := s.keys()
		s.Must(s.walk(s.Frontend, 2*day))
		s.expect(all)
		s.Must(s.walk(s.Frontend, 3*day))
		s.expect("keep/a keep/tagged off/a size/small tmp/file-link tmp/roots/a tmpfile")
		s.Must(s.walk(s.Frontend, 6*day))
		s.expect("keep/a off/a size/small tmp/file-link tmp/roots/a tmpfile")
	})
}

func TestADamagedObjectKeepsNoOtherFromExpiring(t *testing.T) {
	play(t, func(s *scene) {
		longValue := strings.Repeat("z", 4000)
		s.put(owner, "a-damaged", "x", meta.Field{Key: "note", Value: longValue})
		var lost []byte
		s.Must(s.DB.Scan(s.Context(), []byte{keyspace.Inodes}, []byte{keyspace.Inodes + 1}, func(key, value []byte) bool {
			if strings.Contains(string(value), longValue[:100]) {
				lost = slices.Clone(key)
			}
			return true
		}))
		s.Must(s.DB.Run(s.Context(), func(tx *txn.Tx) error { tx.Put(lost, nil); return nil }))
		s.put(owner, "b-sound", "x", scratch...)
		s.setRules(
			lifecycle.Rule{Enabled: true, Prefix: "a", Tags: scratch, Days: 1},
			lifecycle.Rule{Enabled: true, Prefix: "b", Tags: scratch, Days: 1},
		)
		if err := s.walk(s.Frontend, 3*day); err == nil {
			t.Error("the damage was not reported")
		}
		s.expect("a-damaged")
	})
}

func TestAnExpiryIsLogged(t *testing.T) {
	play(t, func(s *scene) {
		var lines strings.Builder
		s.changes = changelog.New(&lines, "fe0", s.Session.Logger())
		defer s.changes.Close()
		s.put(owner, "d/k", "x")
		s.setRules(lifecycle.Rule{Enabled: true, Days: 1})
		s.Must(s.walk(s.Frontend, 2*day))
		if want := `"op":"expire","path":"/bucket/d/k","client":"","uid":1000`; !strings.Contains(lines.String(), want) {
			t.Errorf("the log holds %q", lines.String())
		}
	})
}

func TestAbandonedUploadsAreAborted(t *testing.T) {
	play(t, func(s *scene) {
		for _, key := range []string{"tmp/a", "keep"} {
			_, err := s.StartUpload(s.Context(), fs.Caller{}, bucket, key, nil)
			s.Must(err)
		}
		s.setRules(lifecycle.Rule{Enabled: true, Prefix: "tmp/", UploadDays: 1})
		for days, want := range []int{2, 2, 1} {
			s.Must(s.walk(s.Frontend, time.Duration(days)*day))
			left := 0
			s.Must(s.Uploads(s.Context(), fs.Caller{}, bucket, nil, func(fs.Upload) { left++ }))
			if left != want {
				t.Errorf("after %d days %d uploads are left, want %d", days, left, want)
			}
		}
	})
}

// The expirer is paused at each of its steps in turn, while a user saves the object.
// If that was acked while the object was there, the object must stay.
func TestAPausedExpiryRemovesNothingThatWasSavedMeanwhile(t *testing.T) {
	testtier.Heavy(t)
	rule := lifecycle.Rule{Enabled: true, Tags: scratch, SmallerThan: new(int64(4)), Days: 1}
	for name, save := range map[string]func(*scene, fs.Object) error{
		"replaced": func(s *scene, _ fs.Object) error {
			s.put(owner, "d/k", "new")
			return nil
		},
		"written": func(s *scene, o fs.Object) error {
			_, err := s.Write(s.Context(), owner, o.Ino, 0, []byte("longer"))
			return err
		},
		"untagged": func(s *scene, _ fs.Object) error {
			return s.EditMeta(s.Context(), owner, bucket, "d/k", func([]byte) []byte { return nil })
		},
		"the rules are cleared": func(s *scene, _ fs.Object) error {
			s.Must(s.SetSetting(s.Context(), owner, bucket, fs.Lifecycle, nil))
			_, err := s.Head(s.Context(), owner, bucket, "d/k")
			return err
		},
	} {
		for _, scattered := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/scattered=", scattered), func(t *testing.T) {
				t.Parallel()
				for step, pause := range stack.EveryPause() {
					play(t, func(s *scene) {
						s.put(owner, "d/k", "old", scratch...)
						s.setRules(rule)
						old, err := s.Head(s.Context(), owner, bucket, "d/k")
						s.Must(err)
						if scattered {
							s.Must(s.Scatter(s.Context(), func([]byte) bool { return true }))
							s.Must(s.DB.Cut(s.Context(), []byte("d"))) // between the settings and the inodes
						}
						expirer := s.Start()
						sleeper := pause(expirer.Host, func() error { return s.walk(expirer, 2*day) })
						if !sleeper.Caught {
							s.expect("")
						}
						saved := save(s, old) == nil
						s.Must(sleeper.Wake())
						if saved && s.keys() != "d/k" {
							s.Errorf("paused at step %d, the expiry removed what had been saved", step)
						}
					})
				}
			})
		}
	}
}

func TestUpkeepAppliesRulesWithinItsBudget(t *testing.T) {
	play(t, func(s *scene) {
		const objects = 1200 // more than two pages
		for i := range objects {
			s.put(owner, fmt.Sprint("old/", i), "")
		}
		s.put(owner, "keep", "x")
		s.setRules(lifecycle.Rule{Enabled: true, Prefix: "old/", Date: time.Now().Truncate(day)})
		s.DB.Foreground().Begin() // The budget holds while a client waits.
		s.WithUpkeep()
		for len(strings.Fields(s.keys())) > objects {
			time.Sleep(10 * time.Millisecond)
		}
		began := time.Now()
		s.Within(time.Minute, func() error {
			if keys := s.keys(); keys != "keep" {
				return fmt.Errorf("the bucket holds %.100q", keys)
			}
			return nil
		})
		if took := time.Since(began); took < time.Second {
			t.Errorf("%d objects went in %v", objects, took)
		}

		s.Must(s.Delete(s.Context(), owner, bucket, "keep", nil))
		s.Must(s.RemoveBucket(s.Context(), owner, bucket))
		s.Within(time.Minute, func() error {
			if left, err := s.Settings(s.Context(), fs.Lifecycle); err != nil || len(left) > 0 {
				return fmt.Errorf("the rules outlive their bucket: %v, %w", left, err)
			}
			return nil
		})
	})
}

func TestAWalkThatWasHeldUpIsNoReasonForALongRest(t *testing.T) {
	play(t, func(s *scene) {
		s.setRules(lifecycle.Rule{ID: "r", Enabled: true, Days: 1})
		s.put(owner, "first", "")
		var holdUp sync.Once
		e := &lifecycle.Expirer{FS: s.FS, Now: func() time.Time {
			holdUp.Do(func() { // in the bucket's first page
				time.Sleep(20 * time.Second)
				s.put(owner, "later", "")
			})
			return time.Now().Add(72 * time.Hour)
		}}
		for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); {
			pause, err := e.Begin(s.Context())
			s.Must(errors.Join(err, e.Failure()))
			time.Sleep(pause)
		}
		s.expect("")
	})
}
