package fs_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
	"shoal/test/stack"
)

// readDir lists a directory in pages, and checks that the cookies rise.
func (s *scene) readDir(dir fs.Ino, limit int, betweenPages func()) (names []string) {
	var cookie uint64
	for page := (fs.DirPage{}); !page.End; betweenPages() {
		var err error
		page, err = s.a.ReadDir(s.Context(), root, dir, cookie, limit)
		s.Must(err)
		for _, e := range page.Entries {
			if e.Cookie <= cookie {
				s.Fatalf("%s has cookie %d, after %d", e.Name, e.Cookie, cookie)
			}
			cookie = e.Cookie
			names = append(names, e.Name)
		}
	}
	slices.Sort(names)
	return names
}

// listKeys lists keys and common prefixes in pages.
func (s *scene) listKeys(q fs.Query) (keys []string) {
	for more := true; more; {
		page, hasMore, err := s.a.List(s.Context(), root, bucket, q)
		s.Must(err)
		more = hasMore
		for _, item := range page {
			keys = append(keys, item.Key)
			q.After = item.Key
		}
	}
	return keys
}

func TestListingsMergeBothPlacesOfAWideDirectory(t *testing.T) {
	// With few names, those at home share a leaf.
	for _, count := range []int{6, 200} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			play(t, func(s *scene) {
				// The directory "n" sorts between the files "n.x" and "n0", but is stored before both.
				var names, keys, collapsed []string
				add := func(half int) {
					for n := range count {
						for i, key := range []string{fmt.Sprint(n, "/k"), fmt.Sprint(n, ".x"), fmt.Sprint(n, "0x")} {
							if (n+i)%2 == half {
								s.do(s.put("d/"+key, ""))
								names = append(names, strings.TrimSuffix(key, "/k"))
								keys = append(keys, "d/"+key)
								collapsed = append(collapsed, "d/"+strings.TrimSuffix(key, "k"))
							}
						}
					}
				}
				add(0)
				s.do(s.put("d/gone", ""), s.put("d/0.x", ""), s.remove("d/0.x"), s.widen("d"))
				s.do(s.remove("d/gone"), s.put("d/gone too", ""), s.remove("d/gone too"))
				add(1) // which puts 0.x where its tombstone is
				slices.Sort(names)
				slices.Sort(keys)
				slices.Sort(collapsed)

				for _, limit := range []int{1 + count/20, 1000} {
					if got := s.readDir(s.ino("d"), limit, func() {}); !slices.Equal(got, names) {
						s.Errorf("in pages of %d, the directory holds %q", limit, got)
					}
					if got := s.listKeys(fs.Query{Limit: limit}); !slices.Equal(got, keys) {
						s.Errorf("in pages of %d, the keys are %q", limit, got)
					}
					if got := s.listKeys(fs.Query{Prefix: "d/", Delimiter: "/", Limit: limit}); !slices.Equal(got, collapsed) {
						s.Errorf("in pages of %d, the keys and prefixes are %q", limit, got)
					}
				}
				want := slices.DeleteFunc(keys, func(key string) bool { return !strings.HasPrefix(key, "d/1") })
				if got := s.listKeys(fs.Query{Prefix: "d/1", Limit: 7}); !slices.Equal(got, want) {
					s.Errorf("the keys with a prefix are %q", got)
				}
			})
		})
	}
}

func TestCookiesOutliveAWidening(t *testing.T) {
	play(t, func(s *scene) {
		var names []string
		for n := range 40 {
			names = append(names, fmt.Sprintf("%02d", n))
			s.do(s.put("d/"+names[n], ""))
		}
		pages := 0
		got := s.readDir(s.ino("d"), 5, func() {
			pages++
			s.do(s.widen("d"), s.put(fmt.Sprint("d/new", pages), ""))
		})
		if got = slices.DeleteFunc(got, func(name string) bool { return strings.HasPrefix(name, "new") }); !slices.Equal(got, names) {
			s.Errorf("the listing has %q", got)
		}
	})
}

func TestAListingDoesNotTrustAHintFromBeforeAWidening(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/ d/f=")
		s.scatter()
		q := fs.Query{Prefix: "d/", Limit: 10}
		s.listKeys(q)
		s.do(s.widen("d"), s.put("d/g", ""))
		if got := s.listKeys(q); len(got) != 2 {
			s.Errorf("the keys are %q", got)
		}
	})
}

// a has seen that the directory is wide, but its hint of home is older than the name.
func TestANameAtHomeIsNotMadeAgainInItsLane(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/ d/e=")
		dir := s.ino("d")
		s.scatter()
		home := append(inodeKey(dir), 'e')
		s.Must(s.b.DB.Cut(s.Context(), home))
		_, err := s.a.Check(s.Context(), func() {})
		s.Must(err)
		s.do(s.put("d/f", "old"), s.widen("d"))
		_, err = s.a.GetAttr(s.Context(), dir)
		s.Must(err)
		if err := s.create("d/f")(s.a, root); !errors.Is(err, fs.ErrExists) {
			s.Errorf("the second create got %v", err)
		}
		s.expect("d/ d/e= d/f=old")
	})
}

func inodeKey(ino fs.Ino) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyspace.Inodes}, uint64(ino))
}

func TestATraceAtHomeOvertakesACreateInTheLane(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		create, unread := s.create("d/f"), s.caller()
		time.Sleep(patience)
		s.either(s.remove("d/f")(s.b, s.caller()), fs.ErrNotFound)
		s.do(s.widen("d"))
		s.either(create(s.a, unread), fs.ErrTooOld)
		s.expect("d/")
	})
}

func TestARepeatedRequestGetsItsFirstAnswerAcrossAWidening(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		var again []func() error
		once := func(r request) {
			c := fs.Caller{OpID: s.caller().OpID}
			s.Must(r(s.b, c))
			again = append(again, func() error { return r(s.a, c) })
		}
		repeatAll := func() {
			for _, repeat := range again {
				s.Must(repeat())
			}
		}
		once(s.create("d/home"))
		s.do(s.widen("d"))
		once(s.create("d/lane"))
		once(s.rename("d/home", "d/moved"))
		repeatAll()
		s.expect("d/ d/lane= d/moved=")
		once(s.remove("d/lane"))
		once(s.remove("d/moved"))
		once(s.rmdir("d"))
		repeatAll()
		s.expect("")
	})
}

// Each story is told with the bucket widened at each of its turning points.
func TestAHeldRequestChangesNothingAcrossAWidening(t *testing.T) {
	for _, story := range stories {
		for _, when := range []string{"first", "before the second copy", "before the first wakes"} {
			t.Run(story.name+"/"+when, func(t *testing.T) {
				play(t, func(s *scene) {
					widen := s.widen(".")
					widenIf := func(now string) {
						if now == when {
							s.do(widen)
						}
					}
					widenIf("first")
					s.build(story.before)
					story.tell(s, func(r request, c fs.Caller) func() error {
						widenIf("before the second copy")
						return func() error {
							widenIf("before the first wakes")
							return r(s.a, c)
						}
					})
					s.expectSound()
				})
			})
		}
	}
}

func TestWhoeverMeetsAWideningFinishesIt(t *testing.T) {
	for name, separate := range map[string]bool{"as built": false, "in three steps": true} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "d/ d/f=old", func(s *scene, pause stack.Pause) {
				if separate {
					s.separateEntries("d")
				}
				s.interrupt(pause, s.widen("d"), root)
				s.a.Host.Kill()
				began := time.Now()
				s.do(s.create("d/g"), s.rename("d/f", "d/h"))
				if took := time.Since(began); took > time.Second {
					s.Errorf("b waited for %v", took)
				}
				s.expect("d/ d/g= d/h=old")
			})
		})
	}
}

func TestTheSweepSparesANameInALane(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		s.do(s.widen("d"))
		s.busyElsewhere("d")
		s.Must(s.b.DB.Cut(s.Context(), []byte{keyspace.Lanes}))
		s.interrupt(pause, s.create("d/f"), root)
		s.evict()
		var inodes []txn.Record
		s.Must(s.b.DB.Scan(s.Context(), inodeKey(0), []byte{keyspace.Inodes + 1}, func(key, value []byte) bool {
			inodes = append(inodes, txn.Record{Key: key, Value: value})
			return true
		}))
		s.Must(s.b.Sweep(s.Context(), s.seal(), inodes))
		s.sweep()
		s.expect("d/", "d/ d/f=")
		s.Must(s.b.Swept())
	})
}

// The create ignores the fences that other directories have left in its lane. It must
// not ignore those of its own.
func TestRmdirShutsOutAPausedCreateInABusyWideDirectory(t *testing.T) {
	atEveryStep(t, "d/ other/", func(s *scene, pause stack.Pause) {
		s.do(s.widen("d"), s.widen("other"))
		s.scatter()
		s.do(s.rmdir("other"))
		time.Sleep(2 * time.Second)
		s.makeBusy("d")
		sleeper := s.interrupt(pause, s.create("d/f"), root)
		removal := s.rmdir("d")(s.b, root)
		creation := sleeper.Wake()
		if (removal == nil) == (creation == nil) {
			s.Fatalf("the rmdir got %v, and the create %v", removal, creation)
		}
		s.expectSound()
	})
}
