package abandoned

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/test/faults/rig"
)

var smallCluster = local.Options{Shape: local.Shape{BufferSize: 32 << 20}}

// In each of these the newer change is one request, which sets what the held one would.
var shortStories = []story{
	{name: "PUT, then put", tell: func(s scene) (call, func()) { return s.putCall("f", small), func() { s.put("f") } }},
	{name: "DELETE, then put", tell: func(s scene) (call, func()) { return s.deleteCall("f"), func() { s.put("f") } }},
	{name: "REMOVE, then put", tell: func(s scene) (call, func()) { return s.removeCall("f"), func() { s.put("f") } }},
	{name: "WRITE, then write", tell: func(s scene) (call, func()) { return s.writeCall(small), func() { s.write(small) } }},
	{name: "SETATTR of size, then write", tell: func(s scene) (call, func()) {
		return s.setAttrCall(nfsclient.SetAttr{Size: new(uint64(0))}), func() { s.write(small) }
	}},
}

// sendAndMoveOn sends each request where it gets stuck, and makes the newer change after a gap.
// Nobody waits for the stuck requests, nor sends them again, and their connections stay open.
func sendAndMoveOn(t *testing.T, r *rig.Rig, plays []*play, gap time.Duration, release func()) {
	ctx, cancel := context.WithTimeout(t.Context(), rig.Patience)
	defer cancel()
	var stuck sync.WaitGroup
	for _, p := range plays {
		stuck.Go(func() { p.request(ctx, p.stuckAt) })
	}
	r.Sleep(gap)
	want := make([]string, len(plays))
	r.Together(len(plays), func(i int, _ *rig.Client) {
		plays[i].moveOn()
		want[i] = plays[i].Describe(plays[i].dir)
	})
	release()
	stuck.Wait()
	for i, p := range plays {
		if got := p.Describe(p.dir); got != want[i] {
			t.Errorf("%s: the held request changed the newer, acked\n%sinto\n%s", p.name, want[i], got)
		}
	}
}

// The stop is too short for the front-end to refuse all that it held, and the newer change comes within 350 ms.
func TestAWokenFrontendKeepsWhatCameJustAfterItsRequest(t *testing.T) {
	r := rig.Start(t, smallCluster)
	var plays []*play
	for _, s := range shortStories {
		plays = append(plays, stage(r, s, r.Link(0), "in a socket").connect(t))
	}
	r.Phase("frozen", rig.Dropped)
	r.Freeze(r.Frontends[0])
	sendAndMoveOn(t, r, plays, 50*time.Millisecond, func() {
		r.Sleep(time.Second)
		r.Thaw(r.Frontends[0])
	})
}

// The front-end wakes well within 350 ms, unless this machine is busy.
func TestABrieflyFrozenFrontendKeepsWhatCameAfterItsRequest(t *testing.T) {
	r := rig.Start(t, smallCluster)
	var plays []*play
	for _, s := range shortStories {
		plays = append(plays, stage(r, s, r.Link(0), "in a socket").connect(t))
	}
	r.Phase("frozen", rig.Dropped)
	r.Freeze(r.Frontends[0])
	sendAndMoveOn(t, r, plays, 50*time.Millisecond, func() { r.Thaw(r.Frontends[0]) })
}

// A machine that is paused loses packets too. The requests then come when TCP next retransmits
// them, which is after the front-end has woken and found its sockets empty.
func TestRequestsThatALinkLostForSomeSecondsStayOld(t *testing.T) {
	for name, frozen := range map[string]bool{"paused too": true, "only cut off": false} {
		t.Run(name, func(t *testing.T) {
			r := rig.Start(t, smallCluster)
			wires := r.Wires(0)
			var plays []*play
			for _, s := range shortStories {
				plays = append(plays, stage(r, s, wires.Link(), name))
			}
			for _, p := range plays {
				p.connect(t)
			}
			r.Phase("away", rig.Dropped)
			wires.Cut()
			if frozen {
				r.Freeze(r.Frontends[0])
			}
			sendAndMoveOn(t, r, plays, time.Second, func() {
				// TCP retransmits after 1.7 s and 3.3 s. A keep-alive is answered in between.
				r.Sleep(850 * time.Millisecond)
				var healing sync.WaitGroup
				defer healing.Wait()
				healing.Go(wires.Heal)
				if frozen {
					r.Sleep(1150 * time.Millisecond)
					r.Thaw(r.Frontends[0])
				}
			})
		})
	}
}

// The cut ends before the front-end would reset the connection, and keep-alives are answered
// again. But TCP has backed off, and sends the requests again only after 6.4 s.
func TestRequestsThatComeLongAfterACutStayOld(t *testing.T) {
	r := rig.Start(t, smallCluster)
	wires := r.Wires(0)
	var plays []*play
	for _, s := range shortStories {
		plays = append(plays, stage(r, s, wires.Link(), "behind a partition"))
	}
	for _, p := range plays {
		p.connect(t)
	}
	r.Phase("away", rig.Dropped)
	wires.Cut()
	sendAndMoveOn(t, r, plays, 3*time.Second, func() {
		r.Sleep(600 * time.Millisecond)
		wires.Heal()
	})
}

// slowLink connects to a front-end as over a link that carries so many bytes a second.
// sent returns how many it has carried to the front-end, each counted once.
func slowLink(t *testing.T, address string, rate, sendBuffer int) (_ nfsclient.Client, sent func() uint64) {
	ethernet := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1460) })
	}}
	socket, err := ethernet.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	raw, _ := socket.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) {
		err = errors.Join(
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, sendBuffer/2), // which the kernel doubles
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, rate))
	})
	if err != nil {
		t.Skipf("cannot size and pace a socket, which takes root: %v", err)
	}
	conn := nfsclient.NewConn(socket.(*net.TCPConn), 0)
	t.Cleanup(func() { conn.Close() })
	return nfsclient.Client{Transport: conn}, func() (bytes uint64) {
		raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				bytes = info.Bytes_sent - info.Bytes_retrans
			}
		})
		return bytes
	}
}

// A WRITE lies in its client's socket, behind the closed window of a front-end that is away, and comes
// slowly once that is back. One that is cut off still runs, but stops reading at 256 calls in progress.
func TestAWriteBehindAClosedWindowStaysOld(t *testing.T) {
	for name, frozen := range map[string]bool{"frozen": true, "cut off from the enclosures": false} {
		t.Run(name, func(t *testing.T) {
			r := rig.Start(t, smallCluster)
			network := r.Interpose()
			s := newScene(r, r.Client(1, 2))
			client, sent := slowLink(t, r.File.Frontends[0].NFS, 500_000, 2<<20)
			link := &rig.Link{NFS: client}
			_, err := link.NFS.GetAttr(t.Context(), s.file)
			s.Must("connect", err)
			callSize := sent()
			p := &play{story: story{name: "WRITE"}, scene: s, stuckAt: link, request: s.writeCall(large), moveOn: func() { s.write(small) }}
			r.Phase("away", rig.Dropped)
			comeBack := func() { r.Thaw(r.Frontends[0]) }
			var reads sync.WaitGroup
			defer reads.Wait()
			if frozen {
				r.Freeze(r.Frontends[0])
			} else {
				network.Cut(0, 0, 1, 2, 3)
				comeBack = network.Heal
				for range 260 {
					reads.Go(func() { link.NFS.GetAttr(t.Context(), s.file) })
				}
				r.Sleep(100 * time.Millisecond)
				// A WRITE that got ahead of these would meet no closed window. It would only be
				// on its way for 2 s, and could rightly follow the other change, cut or no cut.
				for began := time.Now(); sent() < (1+260)*callSize; r.Sleep(time.Millisecond) {
					if time.Since(began) > rig.Patience {
						network.Heal()
						t.Fatal("the calls that are to close the window have not been sent")
					}
				}
			}
			sendAndMoveOn(t, r, []*play{p}, 1200*time.Millisecond, comeBack)
		})
	}
}

// The stop is too short to count as a fault. The WRITE then comes so slowly that the socket is mostly empty.
func TestAWriteBehindABrieflyClosedWindowStaysOld(t *testing.T) {
	r := rig.Start(t, smallCluster)
	s := newScene(r, r.Client(1, 2))
	client, _ := slowLink(t, r.File.Frontends[0].NFS, 500_000, 2<<20)
	link := &rig.Link{NFS: client}
	_, err := link.NFS.GetAttr(t.Context(), s.file)
	s.Must("connect", err)
	p := &play{story: story{name: "WRITE"}, scene: s, stuckAt: link, request: s.writeCall(large), moveOn: func() { s.write(small) }}
	r.Phase("frozen", rig.Dropped)
	r.Freeze(r.Frontends[0])
	sendAndMoveOn(t, r, []*play{p}, 300*time.Millisecond, func() { r.Thaw(r.Frontends[0]) })
}

// One connection writes each block of some files once. Its front-end is frozen for two seconds.
// Meanwhile another client reads some of those blocks, so their WRITEs have taken effect, and has
// newer bytes acked. The first client never times out. Like Linux, it sends a call again only if
// it is told to, or if its connection is reset.
func TestAStopMakesNoWriteHappenTwice(t *testing.T) {
	const writers, block, rounds = 32, 4096, 2
	r := rig.Start(t, smallCluster)
	r.Phase("frozen", rig.Dropped)
	first, newer := bytes.Repeat([]byte("1"), block), bytes.Repeat([]byte("2"), block)
	overwritten, lost := 0, 0
	var resent atomic.Int64
	for range rounds {
		var mount atomic.Pointer[rig.Link]
		mount.Store(r.Link(0))
		send := func(request call) {
			for link := mount.Load(); t.Context().Err() == nil; link = mount.Load() {
				err := request(t.Context(), link)
				if err == nil {
					return
				}
				resent.Add(1)
				if err != nfsclient.ErrJukebox {
					mount.CompareAndSwap(link, r.Link(0))
				}
			}
		}
		scenes, writing := make([]scene, writers), make([]atomic.Int64, writers)
		for i := range scenes {
			scenes[i] = newScene(r, r.Client(1, 2))
			scenes[i].truncate(0)
		}
		var done atomic.Bool
		var calls sync.WaitGroup
		for i, s := range scenes {
			calls.Go(func() {
				for offset := int64(0); !done.Load(); offset += block {
					writing[i].Store(offset)
					send(nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.WriteResult, error) {
						return n.Write(ctx, s.file, uint64(offset), first, nfsclient.FileSync)
					}))
				}
			})
		}
		r.Sleep(300 * time.Millisecond)
		r.Freeze(r.Frontends[0])
		wake := time.Now().Add(2 * time.Second)
		done.Store(true)
		calls.Go(func() { // Any other program on the same mount will do.
			send(nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.Attr, error) {
				return n.GetAttr(ctx, scenes[0].file)
			}))
		})
		r.Sleep(500 * time.Millisecond)
		holds := func(i int, want []byte) bool {
			got, err := scenes[i].ReadAt(scenes[i].file, int(writing[i].Load()), block)
			scenes[i].Must("READ", err)
			return bytes.Equal(got, want)
		}
		replaced := make([]bool, writers)
		r.Together(writers, func(i int, _ *rig.Client) {
			if replaced[i] = holds(i, first); replaced[i] {
				scenes[i].Must("WRITE", scenes[i].WriteAt(scenes[i].file, int(writing[i].Load()), newer))
			}
		})
		r.Sleep(time.Until(wake))
		r.Thaw(r.Frontends[0])
		calls.Wait()
		for i := range scenes {
			if replaced[i] {
				if overwritten++; !holds(i, newer) {
					lost++
				}
			}
		}
		r.Sleep(time.Second)
	}
	t.Logf("%d of %d newer, acked writes were undone; %d calls were sent again", lost, overwritten, resent.Load())
	if lost > 0 {
		t.Fail()
	}
}
