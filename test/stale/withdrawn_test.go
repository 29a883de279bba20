package stale

import (
	"errors"
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/access"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/nfs"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

var everyWithdrawal = flag.Bool("every-withdrawal", false, "withdraw the right of every request that leaves a trace, in every scene")

func (st *stage) export(readOnly bool) {
	st.Must(nfs.AddExport(st.Context(), st.b.DB, st.b.FS, nfs.Export{Path: "/", Networks: nfs.Loopback(), ReadOnly: readOnly}))
}

func (st *stage) grant(rights access.Rights) {
	st.Must(st.b.keys.Grant(st.Context(), heldUser.key().ID, access.AllBuckets, rights))
}

// makeReadOnly returns once both front-ends would refuse the held user's changes.
func (st *stage) makeReadOnly() {
	st.export(true)
	st.grant(access.Read)
}

func (k kind) isNFSChange() bool {
	procedure, _, _ := strings.Cut(k.name, " ")
	return slices.Contains(strings.Fields("WRITE SETATTR CREATE MKDIR SYMLINK MKNOD REMOVE RMDIR RENAME LINK CLONE CHANGEXATTR EXTEND"), procedure)
}

func isSwap(op *fabric.Op) bool { return len(op.Patches) > 0 }

// The first copy has been let in, and its front-end is then cut off at each of its writes.
func TestARequestThatWasRefusedAsReadOnlyChangesNothingLater(t *testing.T) {
	testtier.Heavy(t)
	settings := []setting{plainSetting}
	names := []string{"WRITE inside", "SETATTR of mode", "CREATE that truncates", "LINK to a sibling", "REMOVE", "RENAME away", "PUT", "DELETE",
		"CHANGEXATTR that creates", "EXTEND", "RENAME that replaces nothing"}
	if *everyWithdrawal {
		settings = nil
		for _, s := range scenes {
			settings = append(settings, setting{scene: s, layout: oneLeaf}, setting{scene: s, layout: busy, builtByA: true})
		}
	}
	for _, k := range requests {
		leavesNone := strings.Contains(k.name, "Bucket") || strings.Contains(k.name, "Upload") && k.name != "CompleteMultipartUpload" || k.name == "DeleteObjects"
		if leavesNone || !*everyWithdrawal && !slices.Contains(names, k.name) {
			continue
		}
		t.Run(k.name, func(t *testing.T) {
			t.Parallel()
			for _, s := range settings {
				for step, pause := range stack.PausesAt(isSwap) {
					s.run(t, 1, func(st *stage) {
						if changed := st.refuseAsReadOnly(k, pause, step > 0); len(changed) > 0 {
							st.Errorf("%s, %s, step %d: the held copy has changed %v", s.scene.name, s.layout, step, changed)
						}
					})
				}
			}
		})
	}
}

// refuseAsReadOnly returns what the held copy of a request changes after the refusal of the next.
// The next may succeed only as the repetition of an NFS call that has taken effect.
func (st *stage) refuseAsReadOnly(k kind, pause stack.Pause, heldMayHaveWritten bool) map[fact]bool {
	held, err := st.newClient(heldUser, st.a).prepare(k)
	if err != nil {
		return nil // The scene lacks its file.
	}
	since := st.b.justBeforeNow()
	initial := st.observe(st.b, since).facts
	sleeper := pause(st.a.Host, func() error { return held(route{frontend: st.a}) })
	st.makeReadOnly()
	err = held(route{frontend: st.b})
	before := st.observe(st.b, since).facts
	hasTakenEffect := heldMayHaveWritten && len(initial.differences(before)) > 0
	isRecalled := err == nil && k.isNFSChange() && hasTakenEffect
	if !isRecalled && !errors.Is(err, nfsclient.ErrROFS) && s3client.CodeOf(err) != "AccessDenied" {
		st.Fatalf("the second copy got: %v", err)
	}
	hadTarget := st.hasTarget()
	_ = sleeper.Wake()
	changed := before.differences(st.observe(st.b, since).facts)
	// A DELETE that had removed its key before the refusal goes on to prune the key's directory.
	hadDeleted := strings.HasPrefix(k.name, "DELETE") && !hadTarget
	maps.DeleteFunc(changed, func(f fact, differs bool) bool { return !differs || hadDeleted && f.path == directory })
	return changed
}

// A trace would have the slow requests of others sent again.
func TestOnlyAClientThatMayHaveJustLostItsRightLeavesATrace(t *testing.T) {
	for name, c := range map[string]struct {
		uid   uint32
		since time.Duration
	}{
		"long ago":           {uid, txn.StampLifetime},
		"with no permission": {uid + 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			plainSetting.run(t, 1, func(st *stage) {
				dir := st.newClient(builder, st.b).lookup(directory).Handle
				st.export(true)
				denied := &user{name: "denied", gid: 99}
				key := denied.key()
				key.UID = c.uid
				_, err := st.b.keys.Create(st.Context(), key)
				st.Must(err)
				st.Must(st.b.keys.Grant(st.Context(), key.ID, access.AllBuckets, access.Read))
				time.Sleep(c.since)
				_, err = st.queued(func() {
					refused := nfsclient.Client{Transport: route{frontend: st.b}, Cred: nfsclient.Cred{UID: c.uid, GID: 99}}
					if _, err := refused.Remove(st.Context(), dir, "f"); !errors.Is(err, nfsclient.ErrROFS) {
						st.Errorf("the REMOVE got: %v", err)
					}
					if _, err := (route{frontend: st.b}).http(denied, "DELETE", target, nil); s3client.CodeOf(err) != "AccessDenied" {
						st.Errorf("the DELETE got: %v", err)
					}
				}).http(newerUser, "PUT", target, []byte("slow"))
				st.Must(err)
			})
		})
	}
}

// prepareRemove returns a REMOVE of the target, whose copies all have one xid.
func (st *stage) prepareRemove() (viaA, viaB func() error) {
	held, err := st.newClient(heldUser, st.a).prepare(remove(target))
	st.Must(err)
	return func() error { return held(route{frontend: st.a}) }, func() error { return held(route{frontend: st.b}) }
}

func (st *stage) hasTarget() (found bool) {
	st.walk(st.b, fs.Root, "", func(path string, _ fs.Attr) { found = found || path == target })
	return found
}

func TestACallThatWasRefusedForAWithdrawnRightChangesNothingLater(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		first, second := st.prepareRemove()
		sleeper := stack.Interrupt(st.a.Host, st.a.Host.PauseBefore(func(_ int, op *fabric.Op) bool { return isSwap(op) }), first)
		st.Must(nfs.RemoveExport(st.Context(), st.b.DB, "/"))
		time.Sleep(2 * time.Second) // for the other front-end to hear of that
		if refusal := second(); refusal != nil && sleeper.Wake() == nil {
			st.Errorf("the held copy has removed the file, after the other got: %v", refusal)
		}
	})
}

// Its swap has reached one drive of three. So to wait for the eviction would not make the refusal final.
func TestACallWhoseFrontendWasEvictedChangesNothingAfterItsRefusal(t *testing.T) {
	t.Run("with room", func(t *testing.T) { refuseAfterAnEviction(t, false) })
	// The file then does not linger, and its removal is a single swap.
	t.Run("with full metadata", func(t *testing.T) { refuseAfterAnEviction(t, true) })
}

func refuseAfterAnEviction(t *testing.T, isMetadataFull bool) {
	for _, pause := range stack.PausesAt(isSwap) {
		plainSetting.run(t, 1, func(st *stage) {
			st.a.PretendMetadataIsFull(isMetadataFull, false)
			first, second := st.prepareRemove()
			sleeper := pause(st.a.Host, first)
			st.a.Host.Kill()
			st.a.Session.Abandon(errors.New("killed"))
			_ = sleeper.Wake()
			time.Sleep(30 * time.Second)
			if !st.b.Session.Map().Evicted(st.a.Session.ID()) {
				st.Fatal("it has not been evicted")
			}
			st.Must(nfs.RemoveExport(st.Context(), st.b.DB, "/"))
			refusal := second()
			wasKept := st.hasTarget()
			// The next update or scrub of the page would do this.
			st.Must(st.b.DB.Settle(st.Context(), []byte{0}, []byte{0xff}, func(_, _ []byte) bool { return true }))
			if refusal != nil && wasKept && !st.hasTarget() {
				st.Errorf("the file has gone after the REMOVE got: %v", refusal)
			}
		})
	}
}

// Only the reply was lost.
func TestACallThatHasTakenEffectKeepsItsAnswerWhenItsRightGoes(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		first, second := st.prepareRemove()
		st.Must(first())
		st.makeReadOnly()
		if err := second(); err != nil {
			st.Errorf("the file is removed, and the repetition got: %v", err)
		}
	})
}

func TestACreateWhoseFileHasGoneKeepsItsAnswerWhenItsRightGoes(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		create, err := st.newClient(heldUser, st.a).prepare(createGuarded(sibling))
		st.Must(err)
		st.Must(create(route{frontend: st.a}))
		removal, err := st.newClient(heldUser, st.b).prepare(remove(sibling))
		st.Must(err)
		st.Must(removal(route{frontend: st.b}))
		time.Sleep(time.Second) // for its inode to be deleted
		st.makeReadOnly()
		if err := create(route{frontend: st.b}); err != nil {
			st.Errorf("the file was made, and the repetition got: %v", err)
		}
	})
}

// A native mount can make no entry of a reply that lacks the inode's number or type.
func TestARepeatedCallSaysWhatItMadeThoughThatAndItsRightHaveGone(t *testing.T) {
	for _, made := range []nfsclient.FileType{nfsclient.Regular, nfsclient.Directory, nfsclient.Symlink, nfsclient.FIFO} {
		plainSetting.run(t, 1, func(st *stage) {
			var reply nfsclient.Object
			call, err := st.newClient(heldUser, st.a).prepare(atName(sibling, func(c *client, n nfsclient.Client, dir nfsclient.Handle, name string) (err error) {
				switch made {
				case nfsclient.Regular:
					reply, err = n.CreateGuarded(c.Context(), dir, name, nfsclient.SetAttr{})
				case nfsclient.Directory:
					reply, err = n.Mkdir(c.Context(), dir, name, nfsclient.SetAttr{})
				case nfsclient.Symlink:
					reply, err = n.Symlink(c.Context(), dir, name, "target", nfsclient.SetAttr{})
				default:
					reply, err = n.Mknod(c.Context(), dir, name, made, nfsclient.SetAttr{}, 0, 0)
				}
				return err
			}))
			st.Must(err)
			st.Must(call(route{frontend: st.a}))
			first := reply.Attr
			removal := remove(sibling)
			if made == nfsclient.Directory {
				removal = rmdir(sibling)
			}
			st.Must(st.newClient(heldUser, st.b).do(removal))
			time.Sleep(time.Second) // for its inode to be deleted
			st.makeReadOnly()
			st.Must(call(route{frontend: st.b}))
			if got := reply.Attr; got.FileID != first.FileID || got.Type != made {
				st.Errorf("the call made %+v, and its repetition says %+v", first, got)
			}
		})
	}
}

func TestAChangeToAFileThatHasGoneKeepsItsAnswer(t *testing.T) {
	for name, k := range map[string]kind{"WRITE": write(0, 1), "chmod": chmod(target), "truncate": resize(2), "touch": touch} {
		for fate, end := range map[string]kind{"removed": remove(target), "replaced": put(target)} {
			t.Run(name+", "+fate, func(t *testing.T) {
				t.Parallel()
				plainSetting.run(t, 1, func(st *stage) {
					call, err := st.newClient(heldUser, st.a).prepare(k)
					st.Must(err)
					other, err := st.newClient(newerUser, st.a).prepare(k)
					st.Must(err)
					st.Must(call(route{frontend: st.a}))
					st.Must(st.newClient(heldUser, st.b).do(end))
					time.Sleep(time.Second) // for its records to be deleted
					if err := call(route{frontend: st.b}); err != nil {
						st.Errorf("the repetition got: %v", err)
					}
					if err := other(route{frontend: st.b}); !errors.Is(err, nfsclient.ErrStale) {
						st.Errorf("another call got: %v", err)
					}
					st.makeReadOnly()
					if err := call(route{frontend: st.b}); err != nil {
						st.Errorf("once the export was read-only, the repetition got: %v", err)
					}
				})
			})
		}
	}
}

// The repetition changes nothing, and a call that was never made is still refused.
func TestEveryKindOfCallKeepsItsAnswerWhenItsExportTurnsReadOnly(t *testing.T) {
	for _, k := range requests {
		if !k.isNFSChange() {
			continue
		}
		t.Run(k.name, func(t *testing.T) {
			t.Parallel()
			plainSetting.run(t, 1, func(st *stage) {
				call, err := st.newClient(heldUser, st.a).prepare(k)
				st.Must(err)
				other, err := st.newClient(newerUser, st.a).prepare(k)
				st.Must(err)
				since := st.b.justBeforeNow()
				initial := st.observe(st.b, since).facts
				if call(route{frontend: st.a}) != nil || len(initial.differences(st.observe(st.b, since).facts)) == 0 {
					return // It has no effect in this scene.
				}
				st.makeReadOnly()
				before := st.observe(st.b, since).facts
				if err := call(route{frontend: st.b}); err != nil {
					st.Errorf("the repetition got: %v", err)
				}
				if err := other(route{frontend: st.b}); !errors.Is(err, nfsclient.ErrROFS) {
					st.Errorf("another call got: %v", err)
				}
				if changed := before.differences(st.observe(st.b, since).facts); len(changed) > 0 {
					st.Errorf("they have changed %v", changed)
				}
			})
		})
	}
}

func TestACallThatHasTakenEffectKeepsItsAnswerWhenItsExportGoes(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		first, second := st.prepareRemove()
		st.Must(first())
		st.Must(nfs.RemoveExport(st.Context(), st.b.DB, "/"))
		time.Sleep(2 * time.Second) // for the other front-end to hear of that
		if err := second(); err != nil {
			st.Errorf("the file is removed, and the repetition got: %v", err)
		}
	})
}
