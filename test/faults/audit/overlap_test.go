package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/rig"
)

// In these tests, requests of kinds that the usual load lacks overlap on the same keys. No node fails.

const raceTime = 10 * time.Second

// repeatTogether has a client of its own repeat each step, until the time is up or the test has failed.
func repeatTogether(t *testing.T, r *rig.Rig, steps ...func(c *rig.Client, round int)) {
	end := time.Now().Add(raceTime * time.Duration(rig.Rounds()))
	r.Together(len(steps), func(i int, c *rig.Client) {
		for round := 0; time.Now().Before(end) && !t.Failed(); round++ {
			steps[i](c, round)
		}
	})
}

func listPage(c *rig.Client, prefix string) []s3client.Object {
	page, err := rig.S3(c, func(ctx context.Context, s *s3client.Client) (s3client.Page, error) {
		return s.List(ctx, rig.Bucket, s3client.ListOptions{Prefix: prefix})
	})
	c.Must("list "+prefix, err)
	return page.Objects
}

// Files are written under one name, and renamed to another when they are whole.
func TestOverlappingListingsShowNoHalfWrittenFile(t *testing.T) {
	const writers, names = 8, 10
	const fillers = 25 // directories between two writers', which the listing takes time to pass
	r := rig.Start(t, local.Options{})
	s := newScene(r)
	var listed atomic.Int64
	steps := []func(*rig.Client, int){func(c *rig.Client, _ int) {
		for _, object := range listPage(c, s.dir.Prefix) {
			if !strings.HasSuffix(object.Key, ".whole") {
				continue
			}
			listed.Add(1)
			if object.Size != 2*small {
				t.Errorf("%s was listed with %d bytes, and never had any but %d", object.Key, object.Size, 2*small)
			}
		}
	}}
	for writer := range writers {
		dir, err := s.Mkdir(s.dir, fmt.Sprint("writer", writer))
		s.Must("MKDIR", err)
		for filler := range fillers {
			s.send(s.put(fmt.Sprintf("writer%d-%d/f", writer, filler)))
		}
		c := r.Client(0) // The inodes that one front-end makes lie side by side.
		steps = append(steps, func(_ *rig.Client, round int) {
			draft, err := c.Create(dir, "draft")
			c.Must("CREATE", err)
			for half := range 2 {
				c.Must("WRITE", c.WriteAt(draft.Handle, half*small, make([]byte, small)))
			}
			c.Must("RENAME", c.Rename(dir, "draft", dir, fmt.Sprint(round%names, ".whole")))
		})
	}
	repeatTogether(t, r, steps...)
	wantReached(t, "whole files listed", listed.Load())
}

// A directory is moved out of the listed prefix, and only then gets a file.
func TestOverlappingListingsShowNoKeyThatNeverWas(t *testing.T) {
	const earlierSiblings = 200 // which part the reading of its name from that of its entries
	r := rig.Start(t, local.Options{})
	s, elsewhere := newScene(r), r.Client().Dir("elsewhere")
	for i := range earlierSiblings {
		s.send(s.put(fmt.Sprintf("a%03d/f", i)))
	}
	var moves int
	repeatTogether(t, r, func(c *rig.Client, round int) {
		moved, err := c.Mkdir(s.dir, "z")
		c.Must("MKDIR", err)
		r.Sleep(20 * time.Millisecond)
		c.Must("RENAME", c.Rename(s.dir, "z", elsewhere, fmt.Sprint(round)))
		_, err = c.Create(moved, "never")
		c.Must("CREATE", err)
		moves++
	}, func(c *rig.Client, _ int) {
		for _, object := range listPage(c, s.dir.Prefix) {
			if strings.HasSuffix(object.Key, "never") {
				t.Errorf("%s was listed, and never existed", object.Key)
			}
		}
	})
	wantReached(t, "directories moved", moves)
}

// The tags of each object go back and forth between two sets, which are too long for its inode.
func TestOverlappingEditsOfTagsAreReadWhole(t *testing.T) {
	const objects, readersOfEach, tagsInSet = 4, 2, 10
	r := rig.Start(t, local.Options{})
	s := newScene(r)
	r.Phase("tags are edited", rig.Dropped)
	tagging := func(c *rig.Client, method, name, body string) []byte {
		reply, err := rig.S3(c, func(ctx context.Context, s3 *s3client.Client) (s3client.Response, error) {
			return s3.Do(ctx, s3client.Request{
				Method: method, Bucket: rig.Bucket, Key: s.dir.Prefix + name, Query: []s3client.Field{{Name: "tagging"}}, Body: []byte(body),
			})
		})
		c.Must(method+" of tags", err)
		return reply.Body
	}
	var sets [2]string
	for i, letter := range []string{"X", "Z"} {
		for tag := range tagsInSet {
			sets[i] += fmt.Sprintf("<Tag><Key>%0120d</Key><Value>%s</Value></Tag>", tag, strings.Repeat(letter, 250))
		}
	}
	// The readers' front-ends are stopped for moments, as a busy machine would, so that edits fall between their steps.
	steps := []func(*rig.Client, int){func(c *rig.Client, _ int) {
		const moment = 10 * time.Millisecond
		time.Sleep(time.Duration(c.Int64N(int64(moment))))
		r.Freeze(r.Frontends[1:]...)
		time.Sleep(moment)
		r.Thaw(r.Frontends[1:]...)
	}}
	var reads atomic.Int64
	for object := range objects {
		name := fmt.Sprint("tagged", object)
		s.send(s.put(name, s3client.Field{Name: "x-amz-meta-note", Value: strings.Repeat("m", 5000)}))
		editor := r.Client(0)
		steps = append(steps, func(_ *rig.Client, round int) {
			tagging(editor, http.MethodPut, name, "<Tagging><TagSet>"+sets[round%2]+"</TagSet></Tagging>")
		})
		for range readersOfEach {
			steps = append(steps, func(c *rig.Client, _ int) {
				reads.Add(1)
				if tags := tagging(c, http.MethodGet, name, ""); bytes.Contains(tags, []byte("X")) && bytes.Contains(tags, []byte("Z")) {
					t.Errorf("the tags of %s are a mixture of both sets", name)
				}
			})
		}
	}
	repeatTogether(t, r, steps...)
	wantReached(t, "reads of tags", reads.Load())
}

// A WRITE races with a request that puts back the bytes from before it, and may do so only if they are unchanged.
func TestOverlappingWritesOutliveConditionalPuts(t *testing.T) {
	for name, putBack := range map[string]func(context.Context, *s3client.Client, string, s3client.Response) (string, error){
		"If-Match": func(ctx context.Context, s3 *s3client.Client, key string, read s3client.Response) (string, error) {
			return s3.Put(ctx, rig.Bucket, key, read.Body, s3client.IfMatch(read.ETag()))
		},
		"copy onto itself": func(ctx context.Context, s3 *s3client.Client, key string, _ s3client.Response) (string, error) {
			return s3.Copy(ctx, rig.Bucket, key, rig.Bucket, key, s3client.Field{Name: "x-amz-metadata-directive", Value: "REPLACE"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := rig.Start(t, local.Options{})
			s, s3 := newScene(r), r.Link(0).S3
			s.Must("project add", r.Tool("project", "add", top, "--trash", "1h"))
			// Long metadata parts a small file's bytes from its inode, as length does those of a large one.
			var longMeta []s3client.Field
			for i := range 3 {
				longMeta = append(longMeta, s3client.Field{Name: fmt.Sprint("x-amz-meta-note", i), Value: strings.Repeat("m", 2600)})
			}
			var acked int
			repeatTogether(t, r, func(_ *rig.Client, round int) {
				name := fmt.Sprint(round)
				s.send(s.put(name, longMeta...))
				file, key, newer := s.lookup(s.dir, name), s.dir.Prefix+name, s.content()
				s.Must("WRITE", s.WriteAt(file, 0, s.content()))
				read, err := s3.Get(t.Context(), rig.Bucket, key)
				s.Must("GET", err)
				r.Together(2, func(i int, _ *rig.Client) {
					if i == 0 {
						putBack(t.Context(), s3, key, read) // It may well be refused.
						return
					}
					time.Sleep(time.Duration(s.IntN(8000)) * time.Microsecond)
					err = s.WriteAt(file, 0, newer)
				})
				if errors.Is(err, nfsclient.ErrStale) {
					return
				}
				s.Must("WRITE", err)
				acked++
				read, err = s3.Get(t.Context(), rig.Bucket, key)
				s.Must("GET", err)
				if !bytes.Equal(read.Body, newer) {
					t.Errorf("a WRITE was acked, and %s has the bytes from before it", key)
				}
			})
			wantReached(t, "acked WRITEs", acked)
		})
	}
}

// While "from" is being copied to "to", it is written, and then gets the name "to" itself. The copy
// may have read the old bytes by then, and must not put them over the new ones.
func TestOverlappingCopiesOntoTheirSourceUndoNoWrite(t *testing.T) {
	const size = 2 << 20 // The copy takes longer than the two calls.
	for name, giveName := range map[string]func(s scene, from, to string) call{
		"rename": scene.rename,
		"hard link": func(s scene, from, to string) call {
			file := s.lookup(s.dir, from)
			return nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.Object, error) {
				return n.Link(ctx, file, s.dir.Handle, to)
			})
		},
		"symbolic link": func(s scene, from, to string) call {
			return nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.Object, error) {
				return n.Symlink(ctx, s.dir.Handle, to, from, nfsclient.SetAttr{})
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := rig.Start(t, local.Options{})
			s, s3 := newScene(r), r.Link(0).S3
			var overtaken int
			repeatTogether(t, r, func(_ *rig.Client, round int) {
				from, to := fmt.Sprint("from", round), fmt.Sprint("to", round)
				s.send(func(ctx context.Context, l *rig.Link) error {
					_, err := l.S3.Put(ctx, rig.Bucket, s.dir.Prefix+from, make([]byte, size))
					return err
				})
				file, newer, naming := s.lookup(s.dir, from), s.content(), giveName(s, from, to)

				copied := make(chan struct{})
				go func() {
					defer close(copied)
					s3.Copy(t.Context(), rig.Bucket, s.dir.Prefix+from, rig.Bucket, s.dir.Prefix+to) // It may well be refused.
				}()
				time.Sleep(time.Duration(s.IntN(4000)) * time.Microsecond)
				s.Must("WRITE", s.WriteAt(file, 0, newer))
				err := s.Send(naming)
				select {
				case <-copied:
				default:
					if err == nil {
						overtaken++
					}
					<-copied
				}

				if !errors.Is(err, nfsclient.ErrExist) { // Otherwise the copy came first.
					s.Must(name, err)
					read, err := rig.S3(s.Client, func(ctx context.Context, s3 *s3client.Client) (s3client.Response, error) {
						return s3.Get(ctx, rig.Bucket, s.dir.Prefix+to)
					})
					s.Must("GET", err)
					if !bytes.HasPrefix(read.Body, newer) {
						t.Errorf("a WRITE and a %s were acked, and %s has the bytes from before them", name, to)
					}
				}
				s.send(s.delete(from))
				s.send(s.delete(to))
			})
			wantReached(t, "names given during a copy", overtaken)
		})
	}
}

func TestOverlappingPutsAllReachTheTrash(t *testing.T) {
	const clients, each = 8, 40
	r := rig.Start(t, local.Options{})
	s := newScene(r)
	s.Must("project add", r.Tool("project", "add", top, "--trash", "1h"))
	r.Together(clients, func(_ int, c *rig.Client) {
		rival := scene{Client: c, dir: s.dir}
		for range each {
			rival.send(rival.put("f"))
		}
	})
	r.Sleep(3 * settleTime)
	path := top + "/" + s.dir.Prefix + "f"
	listing, err := exec.CommandContext(t.Context(), rig.Binary(), "trash", "list", top+"/"+s.dir.Prefix, "--cluster", r.Path).Output()
	s.Must("trash list", err)
	// A PUT that was sent again may have left two.
	if kept := bytes.Count(listing, []byte(path)); kept < clients*each {
		t.Errorf("%d PUTs replaced %s, and the trash has %d versions", clients*each, path, kept)
	}
}

// Two jobs complete one upload, from different lists of parts. The second must be refused, or carried out.
func TestOverlappingCompletionsAckOnlyWhatIsStored(t *testing.T) {
	r := rig.Start(t, local.Options{})
	c, s3 := r.Client(), r.Link(0).S3
	upload, err := s3.StartUpload(t.Context(), rig.Bucket, "joined")
	c.Must("start an upload", err)
	parts := make([]s3client.Part, 2)
	for i := range parts {
		parts[i], err = s3.UploadPart(t.Context(), upload, i+1, make([]byte, rig.PartSize))
		c.Must("upload a part", err)
	}
	_, err = s3.CompleteUpload(t.Context(), upload, parts)
	c.Must("complete the upload", err)
	if _, err := r.Link(1).S3.CompleteUpload(t.Context(), upload, parts[:1]); err != nil {
		return
	}
	object, err := s3.Get(t.Context(), rig.Bucket, "joined")
	c.Must("GET", err)
	if len(object.Body) != rig.PartSize {
		t.Errorf("a completion from one part of %d bytes was acked, and the object has %d", rig.PartSize, len(object.Body))
	}
}
