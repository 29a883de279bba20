package fs_test

// Whenever a file's bytes change, all that a client judges its copy by must say so.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/codec"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
	"shoal/test/openbug"
	"shoal/test/stack"
)

// A pageCache is one file in the cache of Linux's NFS client.
type pageCache struct {
	ctime fs.Time
	data  []byte // nil once it has been dropped
}

// open keeps the cached bytes if the file's ctime is the one that they were cached under.
func (c *pageCache) open(s *scene, f *stack.Frontend, ino fs.Ino) []byte {
	attr, err := f.GetAttr(s.Context(), ino)
	s.Must(err)
	if c.data == nil || c.ctime != attr.Ctime {
		c.ctime, c.data = attr.Ctime, make([]byte, attr.Size)
		_, _, err = f.Read(s.Context(), root, ino, 0, c.data)
		s.Must(err)
	}
	return c.data
}

// write keeps the cache unless the reply shows that somebody else has changed the file.
// Linux takes a reply that has no attributes from before to mean that nobody has.
func (c *pageCache) write(s *scene, f *stack.Frontend, ino fs.Ino, offset int64, data string) error {
	delta, err := f.Write(s.Context(), root, ino, offset, []byte(data))
	copy(c.data[offset:], data)
	if delta.Before.Ino != 0 && delta.Before.Ctime != c.ctime {
		c.data = nil
	}
	if delta.After.Ino != 0 {
		c.ctime = delta.After.Ctime
	}
	return err
}

// largeFile makes a file whose chunks are not in its inode's leaf, as most of a large one's are not.
func (s *scene) largeFile(name string) fs.Ino {
	s.do(s.create(name))
	s.do(s.write(name, 0, string(make([]byte, 8192))))
	s.scatter()
	return s.ino(name)
}

func TestWritersOfOneFileSeeEachOthersBytesOnceTheyOpenItAgain(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		ino := s.largeFile("f")
		var one, two pageCache
		one.open(s, s.a, ino)
		two.open(s, s.b, ino)

		slower := pause(s.a.Host, func() error { return one.write(s, s.a, ino, 1024, "one") })
		s.Must(two.write(s, s.b, ino, 4096, "two"))
		s.Must(slower.Wake())

		if !bytes.Contains(one.open(s, s.a, ino), []byte("two")) {
			s.Error("the slower writer does not see the faster one's bytes")
		}
		if !bytes.Contains(two.open(s, s.b, ino), []byte("one")) {
			s.Error("the faster writer does not see the slower one's bytes")
		}
	})
}

func TestAWriteThatYieldsToATruncateTellsItsClientOfThat(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		ino := s.largeFile("f")
		var delta fs.Delta
		writing := s.interrupt(pause, func(f *stack.Frontend, c fs.Caller) (err error) {
			delta, err = f.Write(s.Context(), c, ino, 1024, []byte("one"))
			return err
		}, s.caller())
		time.Sleep(time.Second)
		s.do(s.truncate("f", 4096))
		if s.either(writing.Wake(), fs.ErrTooOld) && delta.Before.Ino == 0 {
			s.Error("the reply has no attributes from before the write")
		}
	})
}

func TestAnOverwriteMovesTheTimesThatAFasterClockHasSet(t *testing.T) {
	play(t, func(s *scene) {
		const skew = 80 * time.Millisecond
		ino := s.largeFile("f")
		s.Must(s.b.ModifyAhead(s.Context(), ino, skew))
		before, err := s.b.GetAttr(s.Context(), ino)
		s.Must(errors.Join(err, s.write("f", 1024, "new")(s.a, s.caller())))
		after, err := s.b.GetAttr(s.Context(), ino)
		s.Must(err)
		if after.Mtime <= before.Mtime || after.Ctime <= before.Ctime {
			s.Errorf("the write has moved the mtime by %d ns, and the ctime by %d", after.Mtime-before.Mtime, after.Ctime-before.Ctime)
		}
	})
}

// listWhilePublishing pauses a listing at each of its steps, and publishes the key z/shard
// meanwhile. The listing may leave the key out, but must not show a size that it never had.
func listWhilePublishing(t *testing.T, size int64, begin func(*scene) (publish func())) {
	t.Parallel()
	for step, pause := range stack.EveryPause() {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			stage(t, func(s *scene) {
				// Files that were made together share a leaf, and the names of a wide directory have others.
				s.build("a/ z/ a/neighbour=1")
				s.Must(s.b.Widen(s.Context(), s.ino("z")))
				publish := begin(s)
				s.Must(s.b.DB.Cut(s.Context(), codec.Writer{keyspace.Inodes}.Word(uint64(s.ino("a/neighbour"))), []byte{keyspace.Lanes}))
				var page []fs.Listed
				listing := pause(s.a.Host, func() (err error) {
					page, _, err = s.a.List(s.Context(), root, bucket, fs.Query{Limit: 1000})
					return err
				})
				publish()
				s.Must(listing.Wake())
				for _, listed := range page {
					if listed.Key == "z/shard" && listed.Object.Size != size {
						s.Errorf("%s is listed with %d bytes, and has only ever had %d", listed.Key, listed.Object.Size, size)
					}
				}
			})
		})
	}
}

func TestAListingShowsARenamedFileWhole(t *testing.T) {
	listWhilePublishing(t, int64(len("first half, second half")), func(s *scene) func() {
		s.do(s.create("z/shard.tmp"))
		s.do(s.write("z/shard.tmp", 0, "first half, "))
		return func() { s.do(s.write("z/shard.tmp", 12, "second half"), s.rename("z/shard.tmp", "z/shard")) }
	})
}

// atEveryRead plays a script once for each Op, reads included, at which a can be paused.
func atEveryRead(t *testing.T, script func(*scene, stack.Pause)) {
	for step, pause := range stack.EveryPause() {
		t.Run(fmt.Sprint(step), func(t *testing.T) { stage(t, func(s *scene) { script(s, pause) }) })
	}
}

func whole(o fs.Object) (offset, length int64, _ error) { return 0, o.Size, nil }

// The object is too long for its chunks to be read with its inode.
func TestADownloadHasTheBytesThatItsDescriptionIsOf(t *testing.T) {
	t.Parallel()
	for _, tag := range []string{"", "all zeros"} {
		t.Run(tag, func(t *testing.T) {
			atEveryRead(t, func(s *scene, pause stack.Pause) {
				var old, opened fs.Object
				s.Must(withDraft(s.b, make([]byte, 4*mib+1), func(d *fs.Draft) (err error) {
					old, err = s.b.Put(s.Context(), root, bucket, "f", d, fs.Label{Tag: []byte(tag)}, nil)
					return err
				}))
				var body *fs.Body
				opening := pause(s.a.Host, func() (err error) {
					opened, body, err = s.a.Get(s.Context(), root, bucket, "f", whole)
					return err
				})
				s.do(s.write("f", 0, "new"))
				s.Must(opening.Wake())
				var got bytes.Buffer
				_, err := body.WriteTo(&got)
				if s.either(err, fs.ErrChanged) && opened.Ctime == old.Ctime && got.Bytes()[0] != 0 {
					s.Error("the download has the old object's description, and the new bytes")
				}
			})
		})
	}
}

func TestALogThatKeepsGrowingCanBeDownloaded(t *testing.T) {
	play(t, func(s *scene) {
		const start = 5 * mib
		s.do(s.put("log", string(make([]byte, start))))
		s.scatter()
		ino := s.ino("log")
		var stopped atomic.Bool
		var appending sync.WaitGroup
		defer appending.Wait()
		defer stopped.Store(true)
		appending.Go(func() {
			for end := int64(start); !stopped.Load(); end++ {
				_, _ = s.b.Write(s.Context(), root, ino, end, []byte("x")) // A failure would only make the test easier.
			}
		})
		for range 10 {
			s.Must(s.download("log", io.Discard))
		}
	})
}

func TestAFileThatKeepsBeingOverwrittenCanBeDownloaded(t *testing.T) {
	openbug.OnRequest(t, "FS15", `all of \d+ downloads were refused`)
	play(t, func(s *scene) {
		s.do(s.put("f", string(make([]byte, 17*mib))))
		s.scatter()
		for writer := range int64(16) {
			defer s.keepDoing(s.write("f", writer*mib, "x"), 0)()
		}
		const downloads = 30
		for range downloads {
			if s.either(s.download("f", io.Discard), fs.ErrChanged) {
				return
			}
		}
		s.Errorf("all of %d downloads were refused", downloads)
	})
}

func TestASmallFileThatKeepsBeingOverwrittenCanBeRead(t *testing.T) {
	openbug.OnRequest(t, "NAMES3", `the read has had no answer for`)
	play(t, func(s *scene) {
		const size, writers, limit = 4 * mib, 16, 5 * time.Second
		s.do(s.put("f", string(make([]byte, size))))
		file, err := s.b.Head(s.Context(), root, bucket, "f")
		s.Must(err)
		s.scatter()
		s.a.Host.Delay(5*time.Millisecond, 5*time.Millisecond)
		answered := make(chan error, 1)
		defer func() { s.Must(<-answered) }()
		for writer := range int64(writers) {
			var count int
			defer s.keepDoing(func(f *stack.Frontend, c fs.Caller) error {
				count++
				_, err := f.Write(s.Context(), c, file.Ino, writer*size/writers, []byte{byte(count)})
				return err
			}, time.Duration(10+writer)*time.Millisecond)()
		}
		go func() {
			_, _, err := s.a.Read(s.Context(), root, file.Ino, 0, make([]byte, size))
			answered <- err
		}()
		if time.Sleep(limit); len(answered) == 0 {
			s.Errorf("the read has had no answer for %v", limit)
		}
	})
}

// keepDoing sends a request through b again and again, with a pause after each, until stop is called.
func (s *scene) keepDoing(r request, pause time.Duration) (stop func()) {
	var stopped atomic.Bool
	var doing sync.WaitGroup
	send := func() {
		if err := r(s.b, fs.Caller{Arrived: time.Now(), Received: time.Now()}); err != nil {
			s.Error(err)
		}
	}
	send()
	doing.Go(func() {
		for !stopped.Load() {
			time.Sleep(pause)
			send()
		}
	})
	return func() {
		stopped.Store(true)
		doing.Wait()
	}
}

// A read overlaps two writes, of which the second is sent once the first has been acked.
func TestAReadOfAnObjectOfPartsShowsAVersionThatExisted(t *testing.T) {
	t.Parallel()
	atEveryRead(t, func(s *scene, pause stack.Pause) {
		s.do(s.complete("f", "1:", "aaa"))
		ino, data, n := s.ino("f"), make([]byte, 100), 0
		reading := pause(s.a.Host, func() (err error) {
			n, _, err = s.a.Read(s.Context(), root, ino, 0, data)
			return err
		})
		s.do(s.write("f", 5, "bbb"), s.write("f", 0, "2")) // a record, and then the count of records
		s.Must(reading.Wake())
		if got := string(data[:n]); !slices.Contains([]string{"1:aaa", "1:aaabbb", "2:aaabbb"}, got) {
			s.Errorf("the read returned %q, and the end of the file", got)
		}
	})
}

// validate downloads the start of a file, and notes it under what an ETag would be made of.
func (s *scene) validate(seen map[[2]int64]string, key string) {
	s.Helper()
	o, body, err := s.b.Get(s.Context(), root, bucket, key, func(fs.Object) (_, _ int64, _ error) { return 1024, 3, nil })
	s.Must(err)
	var got strings.Builder
	_, err = body.WriteTo(&got)
	s.Must(err)
	etag := [2]int64{int64(o.Ctime), int64(o.Nonce)}
	if earlier, known := seen[etag]; known && earlier != got.String() {
		s.Fatalf("one ETag has stood for %q and for %q", earlier, got.String())
	}
	seen[etag] = got.String()
}

// The write is paused, and another moves the ctime. It then takes one more step, and is lost.
func TestNewBytesNeverShowUnderTheOldETag(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		s.largeFile("f")
		seen := map[[2]int64]string{}
		s.validate(seen, "f")
		writing := s.interrupt(pause, s.write("f", 1024, "new"), s.caller())
		s.validate(seen, "f")
		s.do(s.write("f", 2*mib, "elsewhere"))
		s.validate(seen, "f")
		if writing.Caught {
			s.a.Host.Resume()
			time.Sleep(300 * time.Microsecond) // about one round trip
		}
		s.a.Host.Kill()
		s.validate(seen, "f")
		time.Sleep(7 * time.Second)
		s.validate(seen, "f")
	})
}

func TestADownloadLeavesTheETagOfAFinishedWriteAlone(t *testing.T) {
	play(t, func(s *scene) {
		s.largeFile("f")
		s.do(s.write("f", 1024, "new"))
		before, seen := s.stat("f"), map[[2]int64]string{}
		s.validate(seen, "f")
		time.Sleep(txn.StampLifetime + time.Second)
		s.sweep()
		if s.validate(seen, "f"); s.stat("f") != before || len(seen) != 1 {
			s.Errorf("the file was %+v, and is %+v", before, s.stat("f"))
		}
	})
}

// The front-end is lost at the moment that it has acked the write.
func TestTheTimesOfAnAckedWriteOutlastItsFrontEnd(t *testing.T) {
	play(t, func(s *scene) {
		s.largeFile("f")
		s.Must(s.write("f", 1024, "new")(s.a, s.caller()))
		s.a.Host.Kill()
		time.Sleep(7 * time.Second)
		before, seen := s.stat("f"), map[[2]int64]string{}
		s.validate(seen, "f")
		time.Sleep(txn.StampLifetime + time.Second)
		if s.sweep(); s.stat("f") != before {
			s.Errorf("the file was %+v, and is %+v", before, s.stat("f"))
		}
	})
}

// Nobody sends the write again, or downloads the file.
func TestTheSweepMovesTheTimesForAWriteThatWasLostHalfWay(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		ino := s.largeFile("f")
		var cache pageCache
		cache.open(s, s.b, ino)
		s.interrupt(pause, s.write("f", 1024, "new"), s.caller())
		s.evict()
		isCurrent := func() bool { return bytes.Equal(cache.open(s, s.b, ino), new(pageCache).open(s, s.b, ino)) }
		if isCurrent() {
			return
		}
		time.Sleep(txn.StampLifetime)
		if s.sweep(); !isCurrent() {
			s.Error("a client keeps the old bytes")
		}
	})
}

func TestAWriteThatIsSentAgainDoesNotHideTheWritesOfOthers(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=one")
		ino, c := s.ino("f"), s.caller()
		cached := s.stat("f")
		s.Must(s.write("f", 0, "1")(s.a, c)) // The reply is lost.
		s.do(s.write("f", 1, "2"))
		delta, err := s.b.Write(s.Context(), c, ino, 0, []byte("1"))
		if s.Must(err); delta.Before.Ino == 0 || delta.Before.Ctime == cached.Ctime {
			s.Errorf("the reply lets the client keep its cache: %+v", delta)
		}
	})
}

// A download maps 4 GiB at a time, and the write is beyond those.
func TestALongFileCanBeDownloadedAgainAfterAWriteWasLostHalfWay(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		const far = 5 << 30
		s.do(s.create("f"))
		s.do(s.write("f", far, "old"))
		s.scatter()
		s.interrupt(pause, s.write("f", far, "new"), s.caller())
		s.evict()
		mapAll := func() error {
			_, body, err := s.b.Get(s.Context(), root, bucket, "f", whole)
			s.Must(err)
			return body.Slide()
		}
		s.either(mapAll(), fs.ErrChanged)
		s.Must(mapAll())
	})
}

// A put is paused, and a change that had arrived before it is carried out a second later.
func TestAPutIsNeverOlderThanWhatItReplaces(t *testing.T) {
	t.Parallel()
	for _, isWrite := range []bool{false, true} {
		for step, pause := range stack.PausesAt(swapsOnly) {
			stage(t, func(s *scene) {
				s.build("key=old")
				change := s.put("key", "first")
				if isWrite {
					change = s.write("key", 0, "first")
				}
				earlier := fs.Caller{Arrived: time.Now(), Received: time.Now()}
				putting := s.interrupt(pause, s.put("key", "second"), root)
				time.Sleep(time.Second)
				s.either(change(s.b, earlier), fs.ErrTooOld, fs.ErrStale)
				before, err := s.b.Head(s.Context(), root, bucket, "key")
				s.Must(err)
				s.either(putting.Wake(), fs.ErrTooOld)
				after, err := s.b.Head(s.Context(), root, bucket, "key")
				if s.Must(err); after.Changed.Std().Unix() < before.Changed.Std().Unix() {
					s.Errorf("paused at step %d, with a write %t, the key's time has gone back by %v", step, isWrite, time.Duration(before.Changed-after.Changed))
				}
			})
		}
	}
}

// The front-end is so slow that each version has been deleted by the time that it has read the key's entry.
func TestASlowFrontendCanReadAKeyThatIsPutAllTheTime(t *testing.T) {
	openbug.OnRequest(t, "SILT8", `the read took`)
	play(t, func(s *scene) {
		s.build("key=old")
		began := time.Now()
		var running sync.WaitGroup
		keep := func(do func()) {
			running.Go(func() {
				for time.Since(began) < 5*time.Second {
					do()
				}
			})
		}
		keep(func() {
			s.Must(put(s.b, root, "key", []byte("new")))
			time.Sleep(time.Millisecond)
		})
		keep(func() {
			s.a.Host.Pause()
			time.Sleep(4 * time.Millisecond)
			s.a.Host.Resume()
			time.Sleep(50 * time.Microsecond)
		})
		_, err := s.a.Head(s.Context(), root, bucket, "key")
		if s.Must(err); time.Since(began) > 4*time.Second {
			s.Errorf("the read took %v", time.Since(began))
		}
		running.Wait()
	})
}

var errETagChanged = errors.New("the ETag has changed")

// ifCtime is If-Match, for a file that NFS has written.
func ifCtime(ctime fs.Time) fs.Condition {
	return func(current *fs.Object) error {
		if current.Ctime != ctime {
			return errETagChanged
		}
		return nil
	}
}

func putIf(f *stack.Frontend, c fs.Caller, key string, cond fs.Condition) error {
	return withDraft(f, []byte("put"), func(d *fs.Draft) error {
		_, err := f.Put(f.Session.Context(), c, bucket, key, d, fs.Label{}, cond)
		return err
	})
}

// The write is lost at each of its steps, and NFS readers may have seen its bytes.
func TestAConditionOnTheOldETagFailsOnceNewBytesCanBeRead(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*scene, fs.Condition) error{
		"put":    func(s *scene, cond fs.Condition) error { return putIf(s.b, s.caller(), "f", cond) },
		"delete": func(s *scene, cond fs.Condition) error { return s.b.Delete(s.Context(), s.caller(), bucket, "f", cond) },
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "", func(s *scene, pause stack.Pause) {
				ino := s.largeFile("f")
				old := s.stat("f")
				s.interrupt(pause, s.write("f", 1024, "new"), s.caller())
				s.evict()
				isWritten := bytes.Contains(new(pageCache).open(s, s.b, ino), []byte("new"))
				err := change(s, ifCtime(old.Ctime))
				if hasPassed := s.either(err, errETagChanged); hasPassed == isWritten {
					s.Errorf("the new bytes could be read: %t, and the condition has passed: %t", isWritten, hasPassed)
				}
			})
		})
	}
}

// The put has looked for half-done writes, and one takes its first step just afterwards.
func TestAConditionFailsForAWriteThatIsReadWhileItsPutIsUnderWay(t *testing.T) {
	for _, pause := range stack.PausesAt(swapsOnly) {
		stage(t, func(s *scene) {
			ino := s.largeFile("f")
			putter, cond := s.Start(), ifCtime(s.stat("f").Ctime)
			s.Must(put(putter, root, "other", nil)) // Its first swaps are for numbers.
			time.Sleep(time.Second)
			beforeSwap := putter.Host.PauseBefore(func(_ int, op *fabric.Op) bool { return swapsOnly(op) })
			putting := stack.Interrupt(putter.Host, beforeSwap, func() error { return putIf(putter, root, "f", cond) })
			writing := s.interrupt(pause, s.write("f", 1024, "new"), s.caller())
			isWritten := bytes.Contains(new(pageCache).open(s, s.b, ino), []byte("new")) && s.ino("f") == ino
			if s.either(putting.Wake(), errETagChanged) && isWritten {
				s.Error("the put has replaced bytes that were read")
			}
			s.either(writing.Wake(), fs.ErrStale, fs.ErrTooOld)
		})
	}
}

// beforeNextSwap pauses a call just before it changes anything.
func beforeNextSwap(f *stack.Frontend, call func() error) *stack.Sleeper {
	return stack.Interrupt(f.Host, f.Host.PauseBefore(func(_ int, op *fabric.Op) bool { return swapsOnly(op) }), call)
}

// takeFirstStep lets a's paused write go on until it has changed its chunk.
func (s *scene) takeFirstStep(ino fs.Ino) {
	for !s.b.IsHalfWritten(s.Context(), ino) {
		landed := s.a.Host.PauseAfter(func(_ int, op *fabric.Op) bool { return swapsOnly(op) })
		s.a.Host.Resume()
		<-landed
		time.Sleep(10 * time.Millisecond)
	}
}

// readBetweenLookAndCommit has a put with If-Match look for half-done writes. A write then takes
// its first step, and read begins. Another change has moved the ctime since the write arrived, so
// only its receipt tells of it. The put commits before read is woken.
func (s *scene) readBetweenLookAndCommit(read func(*stack.Frontend, func() error) *stack.Sleeper, readerWaits time.Duration) {
	ino, putter, reader := s.largeFile("f"), s.Start(), s.Start()
	s.Must(put(putter, root, "other", nil)) // Its first swaps are for numbers.
	time.Sleep(time.Second)
	c := s.caller()
	writing := beforeNextSwap(s.a, func() error { return s.write("f", 1024, "new")(s.a, c) })
	s.do(s.write("f", 2*mib, "elsewhere"))
	cond := ifCtime(s.stat("f").Ctime)
	putting := beforeNextSwap(putter, func() error { return putIf(putter, root, "f", cond) })
	s.takeFirstStep(ino)

	data := make([]byte, 3)
	reading := read(reader, func() error {
		_, _, err := reader.Read(s.Context(), root, ino, 1024, data)
		return err
	})
	time.Sleep(readerWaits)
	hasPassed := s.either(putting.Wake(), errETagChanged)
	if s.either(reading.Wake(), fs.ErrStale) && hasPassed && string(data) == "new" {
		s.Error("the put has replaced bytes that were read")
	}
	s.either(writing.Wake(), fs.ErrStale, fs.ErrTooOld)
}

func TestAReadNeverShowsAWriteThatAConditionHasMissed(t *testing.T) {
	t.Parallel()
	seen := 0
	everyTenth := func(*fabric.Op) bool { seen++; return *everyOp || seen%10 == 1 }
	for _, pause := range stack.PausesAt(everyTenth) {
		seen = 0
		stage(t, func(s *scene) {
			s.readBetweenLookAndCommit(func(f *stack.Frontend, read func() error) *stack.Sleeper {
				return pause(f.Host, read)
			}, 50*time.Millisecond)
		})
	}
}

// The reader is held up for over a second, and answers before the put commits.
func TestAConditionFailsForAWriteWhoseReaderWasHeldUp(t *testing.T) {
	for _, pause := range stack.EveryPause() {
		stage(t, func(s *scene) {
			s.readBetweenLookAndCommit(func(f *stack.Frontend, read func() error) *stack.Sleeper {
				reading := pause(f.Host, read)
				time.Sleep(1100 * time.Millisecond)
				f.Host.Resume()
				return reading
			}, 100*time.Millisecond)
		})
	}
}

func TestAFileThatManyKeepWritingIsReadPromptly(t *testing.T) {
	play(t, func(s *scene) {
		s.do(s.put("f", string(make([]byte, 4*mib))))
		ino := s.ino("f")
		for writer := range int64(8) {
			s.do(s.write("f", writer*mib/2, "x"))
		}
		s.scatter()
		for writer := range int64(8) {
			defer s.keepDoing(s.write("f", writer*mib/2, "x"), time.Millisecond)()
		}
		for i := range int64(30) {
			began := time.Now()
			_, _, err := s.a.Read(s.Context(), root, ino, i*mib/10, make([]byte, 4096))
			if s.Must(err); time.Since(began) > 100*time.Millisecond {
				s.Errorf("a read took %v", time.Since(began))
			}
		}
	})
}

// leaveHalfWritten has a take the first step of a write, and kills it.
func (s *scene) leaveHalfWritten(ino fs.Ino) {
	c := s.caller()
	beforeNextSwap(s.a, func() error { return s.write("f", 1024, "new")(s.a, c) })
	s.takeFirstStep(ino)
	s.evict()
}

func TestAHalfWrittenFileCanBeReadWhileHostsAreFull(t *testing.T) {
	t.Parallel()
	for hosts := 1; hosts <= 3; hosts++ {
		stage(t, func(s *scene) {
			ino := s.largeFile("f")
			s.leaveHalfWritten(ino)
			setFull := func(isFull bool) {
				for _, e := range s.Enclosures()[:hosts] {
					for slot := range 3 {
						e.Drive(slot).SetFull(isFull)
					}
				}
			}
			setFull(true)
			defer setFull(false)
			for range 3 {
				began, data := time.Now(), make([]byte, 3)
				_, _, err := s.b.Read(s.Context(), root, ino, 1024, data)
				if s.Must(err); string(data) != "new" || time.Since(began) > 2*time.Second {
					s.Errorf("with %d full hosts, a read took %v, and returned %q", hosts, time.Since(began), data)
				}
			}
		})
	}
}
