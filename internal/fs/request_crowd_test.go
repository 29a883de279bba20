package fs_test

// Races of three requests: one that is held, one that is merely slow, and a newer one.

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

const halfPatience = patience / 2

// Were the slow request served, it would take the newer one's stamp out of the held one's way.
func TestASlowRequestTakesAwayNoNewerStamp(t *testing.T) {
	for name, story := range map[string]struct {
		before   string
		requests func(*scene) (held, slow, newer request)
		after    string
	}{
		"a rename moves a newer file under a held put": {"f=old g=old", func(s *scene) (_, _, _ request) {
			return s.put("f", "stale"), s.rename("g", "f"), s.put("g", "new")
		}, "f=new"},
		"a rename moves a newer file under a held remove": {"f=old g=old", func(s *scene) (_, _, _ request) {
			return s.remove("f"), s.rename("g", "f"), s.put("g", "new")
		}, "f=new"},
		"an rmdir takes away the tombstone of a newer delete": {"d/ d/f=old", func(s *scene) (_, _, _ request) {
			return s.put("d/f", "stale"), s.rmdir("d"), s.delete("d/f")
		}, ""},
	} {
		for _, layout := range []string{"apart", "together"} {
			t.Run(name+"/"+layout, func(t *testing.T) {
				play(t, func(s *scene) {
					s.build(story.before)
					if layout == "apart" {
						s.scatter()
					}
					held, slow, newer := story.requests(s)
					heldCaller := s.receivedCaller()
					time.Sleep(halfPatience)
					slowCaller := s.receivedCaller()
					time.Sleep(halfPatience)
					s.do(newer)
					s.expectError(slow(s.b, slowCaller), fs.ErrTooOld)
					s.do(slow)
					time.Sleep(10 * time.Second)
					s.either(held(s.a, heldCaller), fs.ErrTooOld)
					s.expect(story.after)
				})
			})
		}
	}
}

// receivedCaller makes a request that is read from its socket now, and served later.
func (s *scene) receivedCaller() fs.Caller {
	c := s.caller()
	c.Received = c.Arrived
	return c
}

// An rmdir and a put are both held. The delete of the put's key leaves its stamp
// in the directory, perhaps after the rmdir has looked there.
func TestAHeldRmdirDoesNotTakeAwayTheStampOfANewerDelete(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		putter := s.receivedCaller()
		sleeper := s.interrupt(pause, s.rmdir("d"), s.receivedCaller())
		time.Sleep(patience)
		s.do(s.delete("d/f"))
		s.either(sleeper.Wake(), fs.ErrTooOld)
		s.either(s.put("d/f", "stale")(s.a, putter), fs.ErrTooOld)
		s.expect("", "d/")
	})
}

var errNoMatch = errors.New("the key holds nothing")

func ifPresent(current *fs.Object) error {
	if current == nil {
		return errNoMatch
	}
	return nil
}

// A request is held, and its second copy is refused. A change that arrived with
// the first copy, and was slow, then removes the obstacle.
func TestARefusalIsFinalWhereThePathEndsEarly(t *testing.T) {
	const other = "other"
	makeBucket := func(s *scene) request {
		return func(f *stack.Frontend, c fs.Caller) error {
			_, _, err := f.Create(s.Context(), c, fs.Root, other, fs.Spec{Kind: fs.Directory})
			return err
		}
	}
	for name, story := range map[string]struct {
		before   string
		requests func(*scene) (refused, slow request)
		refusal  error
	}{
		"conditional delete": {"", func(s *scene) (_, _ request) {
			return func(f *stack.Frontend, c fs.Caller) error {
				return f.Delete(s.Context(), c, bucket, "d/f", ifPresent)
			}, s.put("d/f", "new")
		}, errNoMatch},
		"conditional put": {"", func(s *scene) (_, _ request) {
			return func(f *stack.Frontend, c fs.Caller) error {
				return withDraft(f, []byte("refused"), func(d *fs.Draft) error {
					_, err := f.Put(s.Context(), c, bucket, "d/f", d, fs.Label{}, ifPresent)
					return err
				})
			}, s.put("d/f", "new")
		}, errNoMatch},
		"put below a file": {"d=old", func(s *scene) (_, _ request) {
			return s.put("d/f", "refused"), s.delete("d")
		}, fs.ErrNotDir},
		"removal of a bucket": {"", func(s *scene) (_, _ request) {
			return func(f *stack.Frontend, c fs.Caller) error { return f.RemoveBucket(s.Context(), c, other) }, makeBucket(s)
		}, fs.ErrNoBucket},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.build(story.before)
				refused, slow := story.requests(s)
				s.expectFinal(refused, story.refusal, slow)
			})
		})
	}
}

// expectFinal checks that a held copy of a refused request fails, after a slow change.
func (s *scene) expectFinal(refused request, refusal error, slow request) {
	s.Helper()
	firstCopy := s.receivedCaller()
	slowCaller := s.receivedCaller()
	time.Sleep(patience)
	if err := refused(s.b, fs.Caller{Arrived: time.Now(), OpID: firstCopy.OpID}); !errors.Is(err, refusal) {
		s.Fatalf("the second copy got %v", err)
	}
	if !s.either(slow(s.b, slowCaller), fs.ErrTooOld) {
		s.do(slow)
	}
	if s.either(refused(s.a, firstCopy), fs.ErrTooOld) {
		s.Fatalf("the request took effect after its client was told %q", refusal)
	}
}

// Two front-ends finish one truncate, and one of them is paused. A write that was
// received early then puts back the very bytes that the truncate took away.
func TestAPausedTruncateDoesNotClipTheSameBytesTwice(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	for i, first := range stack.PausesAt(swapsOnly) {
		for j, second := range pausesBeforeAny(swapsOnly) {
			t.Run(fmt.Sprint(i, "/", j), func(t *testing.T) {
				stage(t, func(s *scene) {
					s.build("f=old")
					s.scatter()
					helper := s.Start()
					write := s.write("f", 0, "same")
					truncate := s.truncate("f", 2)
					ino := s.ino("f")
					early := fs.Caller{Received: time.Now()}
					time.Sleep(time.Millisecond)
					s.do(write)

					truncating := s.interrupt(first, truncate, root)
					helping := second(helper.Host, func() error {
						_, _, err := helper.Read(s.Context(), root, ino, 0, make([]byte, 4))
						return err
					})
					s.Must(truncating.Wake())
					s.Must(write(s.a, early))
					s.Must(helping.Wake())
					s.expect("f=same")
				})
			})
		}
	}
}

// The rename would take away the stamp that stops the put.
func TestAHeldRenameAndAHeldPutDoNotBringBackAnOlderObject(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/ d/e/ d/e/f=old")
		rename := s.rename("d", "x")
		renamer := s.receivedCaller()
		putter := s.receivedCaller()
		time.Sleep(patience)
		s.do(s.put("d/e/f", "new"))
		time.Sleep(10 * time.Second)
		s.either(rename(s.a, renamer), fs.ErrTooOld)
		s.either(s.put("d/e/f", "stale")(s.a, putter), fs.ErrTooOld)
		s.expect("d/ d/e/ d/e/f=new", "x/ x/e/ x/e/f=new")
	})
}
