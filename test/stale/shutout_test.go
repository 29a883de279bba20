package stale

import (
	"bytes"
	"errors"
	"maps"
	"net/netip"
	"testing"
	"time"

	"shoal/internal/access"
	"shoal/internal/former"
	"shoal/internal/keyspace"
	"shoal/internal/nfs"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/internal/txn"
	"shoal/test/openbug"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// exportWithdrawals are the ways in which root on a client can lose the right to change the scene.
var exportWithdrawals = map[string]func(*stage){
	"export removed": func(st *stage) { st.Must(nfs.RemoveExport(st.Context(), st.b.DB, "/")) },
	"network removed": func(st *stage) {
		st.Must(nfs.RemoveNetworks(st.Context(), st.b.DB, "/", []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}))
	},
	"root squashed": func(st *stage) {
		st.Must(nfs.AddExport(st.Context(), st.b.DB, st.b.FS, nfs.Export{Path: "/", Networks: nfs.Loopback(), RootSquash: true}))
	},
	"read-only, and then removed": func(st *stage) {
		st.export(true)
		st.Must(nfs.RemoveExport(st.Context(), st.b.DB, "/"))
	},
}

func (st *stage) revoke() { st.Must(st.b.keys.Revoke(st.Context(), heldUser.key().ID)) }

// prepareRootsMkdir returns a MKDIR of the sibling by root, whose copies all have one xid.
func (st *stage) prepareRootsMkdir(reply *nfsclient.Object) request {
	call, err := st.newClient(heldUser, st.a).prepare(atName(sibling, func(c *client, n nfsclient.Client, dir nfsclient.Handle, name string) (err error) {
		n.Cred.UID = 0
		*reply, err = n.Mkdir(c.Context(), dir, name, nfsclient.SetAttr{})
		return err
	}))
	st.Must(err)
	return call
}

func TestTheAnswerToAClientThatHasJustBeenShutOutIsTrueAndFinal(t *testing.T) {
	for name, withdraw := range exportWithdrawals {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for step, pause := range stack.PausesAt(isSwap) {
				plainSetting.run(t, 1, func(st *stage) {
					var reply nfsclient.Object
					call := st.prepareRootsMkdir(&reply)
					var first *stack.Sleeper
					var answer error
					changed := st.changesBy(func() {
						first = pause(st.a.Host, func() error { return call(route{frontend: st.a}) })
						withdraw(st)
						time.Sleep(txn.Patience)
						answer = call(route{frontend: st.b})
					})
					if hasTakenEffect := len(changed) > 0; hasTakenEffect != (answer == nil) || isDeferral(answer) {
						st.Errorf("step %d: the call has changed %v, and its repetition got: %v", step, changed, answer)
					}
					if name != "root squashed" && first.Caught && reply.Attr.Mode != 0 {
						st.Errorf("step %d: a client that may not read was shown %+v", step, reply.Attr)
					}
					if changed := st.changesBy(func() { _ = first.Wake() }); len(changed) > 0 {
						st.Errorf("step %d: the held copy has changed %v", step, changed)
					}
				})
			}
		})
	}
}

func TestAnS3RequestWhoseKeyHasJustBeenShutOutChangesNothingAfterItsRefusal(t *testing.T) {
	testtier.Long(t)
	forEveryS3Change(t, func(t *testing.T, k kind, s setting) {
		for _, isNumbered := range []bool{false, true} {
			for step, pause := range stack.PausesAt(isSwap) {
				s.run(t, 1, func(st *stage) {
					send, err := st.newClient(heldUser, st.a).prepare(k)
					st.Must(err)
					viaA, viaB, withdraw := route{frontend: st.a}, route{frontend: st.b}, st.revoke
					if isNumbered {
						viaA, viaB, withdraw = attempt(st.a, 1), attempt(st.b, 2), func() { st.grant(access.None) }
					}
					first := pause(st.a.Host, func() error { return send(viaA) })
					withdraw()
					answer := send(viaB)
					if answer == nil {
						st.Fatalf("step %d: the repetition has succeeded", step)
					}
					if isNumbered { // A swap that has reached one drive has begun before the retry.
						st.Must(st.b.DB.Settle(st.Context(), []byte{0}, []byte{0xff}, func(_, _ []byte) bool { return true }))
					}
					hadTarget := st.hasTarget()
					changed := st.changesBy(func() { _ = first.Wake() })
					if !hadTarget { // An implied directory that holds no key may yet come or go. No listing shows it.
						maps.DeleteFunc(changed, func(f fact, _ bool) bool { return f.path == directory })
					}
					if (isNumbered || isRefusal(answer)) && len(changed) > 0 {
						st.Errorf("step %d: the held copy has changed %v, after the other got: %v", step, changed, answer)
					}
				})
			}
		}
	})
}

func TestOnlyARequestThatMayHaveBeenLetInIsSparedItsDenial(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		want := func(code string, via route, url string) {
			st.Helper()
			if _, err := via.http(heldUser, "DELETE", url, nil); s3client.CodeOf(err) != code {
				st.Errorf("DELETE %s got %v, want %s", url, err, code)
			}
		}
		st.revoke()
		want("InvalidAccessKeyId", attempt(st.b, 1), bucket)
		want("ServiceUnavailable", attempt(st.b, 2), target)
		want("ServiceUnavailable", route{frontend: st.b}, bucket)
		time.Sleep(former.Lifetime)
		want("InvalidAccessKeyId", attempt(st.b, 2), target)
		want("InvalidAccessKeyId", route{frontend: st.b}, bucket)
	})
}

func TestADenialThatHasNoRoomForItsTraceIsPutOff(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		done, repeated := st.prepareRemove()
		fresh := st.prepareRootsMkdir(new(nfsclient.Object))
		st.Must(done())
		st.makeReadOnly()
		st.b.PretendMetadataIsFull(true, false)
		st.Must(repeated())
		if err := fresh(route{frontend: st.b}); !isDeferral(err) {
			st.Errorf("the MKDIR got: %v", err)
		}
		if _, err := (route{frontend: st.b}).http(heldUser, "PUT", sibling, nil); s3client.StatusOf(err) != 503 {
			st.Errorf("the PUT got: %v", err)
		}
		time.Sleep(former.Lifetime)
		if err := fresh(route{frontend: st.b}); !errors.Is(err, nfsclient.ErrROFS) {
			st.Errorf("in the end the MKDIR got: %v", err)
		}
	})
}

func TestARevokedKeyIsSweptAway(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		scan := func() (records []txn.Record) {
			prefix := []byte{keyspace.FormerRights}
			st.Must(st.b.DB.Scan(st.Context(), prefix, keyspace.End(prefix), func(key, value []byte) bool {
				records = append(records, txn.Record{Key: bytes.Clone(key), Value: bytes.Clone(value)})
				return true
			}))
			return records
		}
		st.revoke()
		for _, want := range []int{1, 0} {
			st.Must(st.b.FS.Sweep(st.Context(), st.b.Session.Map(), scan()))
			if got := len(scan()); got != want {
				st.Errorf("%d former keys are kept, want %d", got, want)
			}
			time.Sleep(former.Lifetime)
		}
	})
}

// Nothing tells it from a new request.
func TestAnUnnumberedS3RequestKeepsItsAnswerWhenItsRightGoes(t *testing.T) {
	openbug.Certain(t, "KNOWN9", `the key is deleted, and the repetition got`)
	plainSetting.run(t, 1, func(st *stage) {
		held := st.newClient(heldUser, st.b)
		st.Must(held.do(deleteObject(target)))
		st.grant(access.Read)
		if err := held.do(deleteObject(target)); isRefusal(err) {
			st.Errorf("the key is deleted, and the repetition got: %v", err)
		}
	})
}
