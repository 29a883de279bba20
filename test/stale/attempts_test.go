package stale

import (
	"bufio"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"shoal/test/stack"
	"shoal/test/testtier"
)

// attempt is the route of one of an SDK's attempts at a call.
func attempt(f *frontend, number int) route {
	headers := []string{"Amz-Sdk-Invocation-Id: 6b1f0c52", fmt.Sprintf("Amz-Sdk-Request: ttl=20000101T000000Z; attempt=%d; max=3", number)}
	return route{frontend: f, headers: headers}
}

// changesBy returns the facts that an action changes.
func (st *stage) changesBy(action func()) map[fact]bool {
	since := st.b.justBeforeNow()
	before := st.observe(st.b, since).facts
	action()
	changed := before.differences(st.observe(st.b, since).facts)
	maps.DeleteFunc(changed, func(_ fact, differs bool) bool { return !differs })
	return changed
}

// forEveryS3Change runs a test for each kind of change, in a scene in which it has an effect.
func forEveryS3Change(t *testing.T, test func(*testing.T, kind, setting)) {
	for _, k := range requests {
		if k.isNFSChange() {
			continue
		}
		s := plainSetting
		switch k.name {
		case "CreateBucket":
			s.scene = scenes[len(scenes)-1]
		case "DeleteBucket", "PUT if absent", "PUT at the directory's name":
			s.scene = scenes[len(scenes)-2]
		}
		t.Run(k.name, func(t *testing.T) {
			t.Parallel()
			test(t, k, s)
		})
	}
}

// moveOn has another user make changes that k would undo, if it were carried out again.
func (st *stage) moveOn(k kind) {
	steps := []kind{createBucket, putMarker, put(target), put(sibling), tag(target), tag(bucket), setLifecycle, uploadPart(1), uploadPart(2)}
	switch k.name {
	case "CreateBucket":
		steps = []kind{deleteBucket}
	case "DeleteBucket":
		steps = []kind{createBucket}
	case "PUT if absent", "PUT at the directory's name":
		steps = []kind{deleteObject(target), deleteObject(directory)}
	case "CompleteMultipartUpload", "AbortMultipartUpload":
		steps = []kind{put(target)}
	}
	for _, step := range steps {
		st.Must(st.newClient(newerUser, st.b).do(step))
	}
}

// The network has held the first attempt, so it looks new.
func TestAnEarlierAttemptThatArrivesLastChangesNothing(t *testing.T) {
	forEveryS3Change(t, func(t *testing.T, k kind, s setting) {
		s.run(t, 1, func(st *stage) {
			send, err := st.newClient(heldUser, st.a).prepare(k)
			st.Must(err)
			st.Must(send(attempt(st.b, 3)))
			st.moveOn(k)
			for number := range 2 {
				if changed := st.changesBy(func() { _ = send(attempt(st.a, 2-number)) }); len(changed) > 0 {
					st.Errorf("attempt %d has changed %v", 2-number, changed)
				}
			}
		})
	})
}

// The retry arrives first but is read later, so its stamps do not stop the first attempt.
func TestAnEarlierAttemptThatIsPausedAtAnyStepChangesNothing(t *testing.T) {
	testtier.Long(t)
	forEveryS3Change(t, func(t *testing.T, k kind, s setting) {
		for step, pause := range stack.PausesAt(isSwap) {
			s.run(t, 1, func(st *stage) {
				send, err := st.newClient(heldUser, st.a).prepare(k)
				st.Must(err)
				var first *stack.Sleeper
				retry := attempt(st.b, 2)
				retry.unread = func() { first = pause(st.a.Host, func() error { return send(attempt(st.a, 1)) }) }
				// The retry is refused before it comes to the records of the change.
				retry.headers = append(retry.headers, "X-Amz-Storage-Class: GLACIER")
				if send(retry) == nil {
					st.Fatal("the retry has succeeded")
				}
				// A swap that has reached one drive has begun before the retry.
				st.Must(st.b.DB.Settle(st.Context(), []byte{0}, []byte{0xff}, func(_, _ []byte) bool { return true }))
				changed := st.changesBy(func() { _ = first.Wake() })
				if k.name == "PUT if absent" { // It may yet make the directory that its key implies, which no listing shows.
					maps.DeleteFunc(changed, func(f fact, _ bool) bool { return f.path == directory })
				}
				if len(changed) > 0 {
					st.Errorf("step %d: the first attempt has changed %v", step, changed)
				}
			})
		}
	})
}

// It could otherwise outlast the record of the retry.
func TestAnEarlierAttemptWithASlowBodyIsRefusedBeforeItsEnd(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		st.Must(errorOf(attempt(st.b, 2).http(heldUser, "PUT", target, nil)))
		request, err := attempt(st.a, 1).signed(heldUser, "PUT", target, make([]byte, 1<<20))
		st.Must(err)
		near, far := net.Pipe()
		defer near.Close()
		go st.a.s3.serve(socket{far, time.Now()})
		go func() {
			for piece := range slices.Chunk(request[:5<<10], 1<<10) {
				near.Write(piece)
				time.Sleep(25 * time.Second)
			}
		}()
		response, err := http.ReadResponse(bufio.NewReader(near), nil)
		st.Must(err)
		if response.StatusCode != http.StatusServiceUnavailable {
			st.Errorf("the first attempt got %s", response.Status)
		}
		near.Close()
		time.Sleep(time.Minute) // for the sender to end
	})
}

func TestARetryIsServedWhenMetadataIsFull(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		st.b.PretendMetadataIsFull(true, true)
		st.Must(errorOf(attempt(st.b, 2).http(heldUser, "DELETE", target, nil)))
	})
}

func TestARetryVoidsNoOtherRequestWithItsID(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		st.Must(errorOf(attempt(st.b, 2).http(builder, "PUT", st.partURL(1), []byte("one"))))
		st.Must(errorOf(attempt(st.a, 1).http(builder, "PUT", st.partURL(2), []byte("two"))))
		st.Must(errorOf(attempt(st.a, 1).http(newerUser, "PUT", st.partURL(1), []byte("new"))))
	})
}

func TestAShortageOfMetadataLetsNoEarlierAttemptThrough(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		st.b.PretendMetadataIsFull(true, true)
		st.Must(errorOf(attempt(st.b, 2).http(heldUser, "DELETE", target, nil)))
		st.b.PretendMetadataIsFull(false, false)
		st.putTarget()
		time.Sleep(patience)
		if _, err := attempt(st.a, 1).http(heldUser, "DELETE", target, nil); !isDeferral(err) {
			st.Errorf("the first attempt got: %v", err)
		}

		// Where a retry can void nothing, it is not answered. A new request still makes room.
		st.b.PretendNoRoomForGuards()
		if _, err := attempt(st.b, 3).http(newerUser, "DELETE", target, nil); !isDeferral(err) {
			st.Errorf("the retry got: %v", err)
		}
		st.Must(errorOf(attempt(st.b, 1).http(newerUser, "DELETE", target, nil)))
	})
}
