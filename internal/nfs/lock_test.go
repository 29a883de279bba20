package nfs

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"shoal/internal/changelog"
	"shoal/internal/flow"
	"shoal/internal/lock"
	"shoal/internal/nfs/rpc"
	"shoal/internal/nfs/xdr"
	nfs3 "shoal/internal/nfsclient"
)

// An nlmClient is one process of a host.
type nlmClient struct {
	nfs3.Client
	host          string
	process, boot uint32
}

type nlmRequest struct {
	procedure         uint32
	file              nfs3.Handle
	offset, length    uint64
	exclusive, blocks bool
}

func (r nlmRequest) as(procedure uint32) nlmRequest {
	r.procedure = procedure
	return r
}

func (c nlmClient) encodeLock(e *xdr.Encoder, r nlmRequest) {
	e.String(c.host)
	e.Opaque(r.file)
	e.String(fmt.Sprintf("%d@%s", c.process, c.host))
	e.Uint32(c.process)
	e.Uint64(r.offset, r.length)
}

func (c nlmClient) message(xid uint32, r nlmRequest) []byte {
	var credential, e xdr.Encoder
	credential.Uint32(0)
	credential.String(c.Cred.Machine)
	credential.Uint32(c.Cred.UID, c.Cred.GID, 0)
	e.Uint32(xid, 0, 2, nlmProgram, nlmVersion, r.procedure, rpc.AuthSys)
	e.Opaque(credential)
	e.Uint32(0, 0)
	e.String("cookie")
	if r.procedure == nlmLock || r.procedure == nlmCancel {
		e.Bool(r.blocks)
	}
	if r.procedure != nlmUnlock {
		e.Bool(r.exclusive)
	}
	c.encodeLock(&e, r)
	if r.procedure == nlmLock {
		e.Uint32(0, c.boot)
	}
	return e
}

// results returns what follows the cookie.
func (c nlmClient) results(r nlmRequest) []byte {
	call := &nfs3.Call{XID: c.XID}
	if call.XID == 0 {
		call.XID = nfs3.NewXID()
	}
	call.Message = c.message(call.XID, r)
	if err := c.RoundTrip(ctx, call); err != nil {
		panic(err)
	}
	d := xdr.NewDecoder(call.Reply)
	if string(d.Opaque(maxCookie)) != "cookie" {
		panic("the cookie was not returned")
	}
	return d.Rest()
}

func (c nlmClient) ask(r nlmRequest) nlmStatus {
	return nlmStatus(binary.BigEndian.Uint32(c.results(r)))
}

func createFile(c nfs3.Client, dir nfs3.Handle, name string, bits uint32) nfs3.Handle {
	return must(c.Create(ctx, dir, name, mode(bits))).Handle
}

// lockFixture returns two hosts on different front-ends, and an exclusive LOCK of a whole file.
func lockFixture(t *testing.T, hold time.Duration) (c *testCluster, a, b nlmClient, whole nlmRequest) {
	c = newCluster(t)
	for _, s := range c.servers {
		s.callbacks.hold = hold
	}
	first, second, root := c.mountTwice()
	whole = nlmRequest{procedure: nlmLock, file: createFile(first, root, "file", 0o644), exclusive: true}
	return c, nlmClient{first, "a", 1, 3}, nlmClient{second, "b", 1, 3}, whole
}

func (c *testCluster) locks() (all []lock.Lock) {
	err := c.servers[0].locks.List(ctx, 0, func(l lock.Lock) bool {
		all = append(all, l)
		return true
	})
	return must(all, err)
}

func TestNLMAndMountsExcludeEachOther(t *testing.T) {
	_, host, other, request := lockFixture(t, 0)
	mount, file := other.Client, request.file
	lease, term, err := mount.NewLease(ctx, file)
	equal(t, must(term, err), lock.LeaseTerm)

	request.offset, request.length = 10, 5
	equal(t, host.ask(request), nlmOK)
	equal(t, must(mount.SetLock(ctx, file, lease, nfs3.Lock{Start: 14, End: 20, Mode: nfs3.Shared})), false)
	equal(t, *must(mount.TestLock(ctx, file, lease, nfs3.Lock{End: nfs3.ToEnd, Mode: nfs3.Shared})), nfs3.Lock{Start: 10, End: 15, Mode: nfs3.Exclusive})
	equal(t, must(mount.SetLock(ctx, file, lease, nfs3.Lock{Start: 15, End: nfs3.ToEnd, Mode: nfs3.Shared, PID: 7})), true)

	request.length = 0
	equal(t, host.ask(request), nlmDenied)
	equal(t, string(host.results(request.as(nlmTest))), string(words(uint32(nlmDenied), 0, 7, 0, 0, 15, 0, 0)))
	if err := mount.EndLease(ctx, file, lease); err != nil {
		t.Fatal(err)
	}
	equal(t, host.ask(request.as(nlmTest)), nlmOK)
	equal(t, host.ask(request), nlmOK)
	refused(t, nfs3.ErrExpired)(nil, mount.RenewLease(ctx, file, lease))
	refused(t, nfs3.ErrExpired)(mount.SetLock(ctx, file, lease, nfs3.Lock{End: 1, Mode: nfs3.Shared}))
}

func TestChangesUnderALeaseFailOnceItHasEnded(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	file := createFile(a, root, "file", 0o644)
	lease, _, err := a.NewLease(ctx, root)
	leased := b.As(nfs3.Cred{Lease: must(lease, err)})
	must(leased.Write(ctx, file, 0, []byte("held"), nfs3.Unstable))
	if err := a.EndLease(ctx, root, lease); err != nil {
		t.Fatal(err)
	}
	refused(t, nfs3.ErrExpired)(leased.Write(ctx, file, 0, []byte("lost"), nfs3.Unstable))
	refused(t, nfs3.ErrExpired)(leased.Remove(ctx, root, "file"))
	refused(t, nfs3.ErrExpired)(leased.Create(ctx, root, "new", mode(0o644)))
	refused(t, nfs3.ErrExpired)(nil, rename(leased, root, "file", root, "moved"))
	equal(t, contents(leased, file), "held")
	equal(t, names(leased, root), ". .. file")
}

func TestOneAddressCannotFloodTheClusterWithLeases(t *testing.T) {
	const allowed = 3
	c := newCluster(t)
	c.servers[0].leasePace.perSecond = 0
	c.servers[0].leasePace.atOnce = allowed
	c.export(Export{Path: "/", Networks: Loopback(), ReadOnly: true})
	greedy, other := c.dial(0, "127.0.0.1:700"), c.dial(0, "127.0.0.2:700")
	root := must(greedy.Mount(ctx, "/"))
	startLease := func(client nfs3.Client) error {
		_, _, err := client.NewLease(ctx, root)
		return err
	}
	for range allowed {
		equal(t, startLease(greedy), nil)
	}
	refused(t, nfs3.ErrJukebox)(nil, startLease(greedy))
	equal(t, startLease(other), nil)
}

func TestALockIsNotLoggedInPlaceOfAWrite(t *testing.T) {
	c := newCluster(t)
	lines, sink := io.Pipe()
	defer lines.Close()
	log := changelog.New(sink, "fe0", slog.New(slog.DiscardHandler))
	defer log.Close()
	c.servers[0].changes = newChangeRecorder(log, c.servers[0].fs)
	firstLine := make(chan changelog.Entry, 1)
	go func() {
		var entry changelog.Entry
		json.NewDecoder(lines).Decode(&entry)
		firstLine <- entry
		io.Copy(io.Discard, lines)
	}()

	logged, unlogged, root := c.mountTwice()
	file := createFile(unlogged, root, "file", 0o644)
	host := nlmClient{Client: logged, host: "a"}
	equal(t, host.ask(nlmRequest{procedure: nlmLock, file: file, exclusive: true}), nlmOK)
	must(logged.Write(ctx, file, 0, []byte("new"), nfs3.FileSync))
	equal(t, (<-firstLine).Op, "write")
}

func TestAResentLockKeepsItsAnswer(t *testing.T) {
	c, a, b, whole := lockFixture(t, 0)
	equal(t, a.ask(whole), nlmOK)
	b.XID = 77
	equal(t, b.ask(whole), nlmDenied)
	equal(t, a.ask(whole.as(nlmUnlock)), nlmOK)
	b.Transport = a.Transport
	equal(t, b.ask(whole), nlmDenied)
	equal(t, len(c.locks()), 0)
}

func TestAnUnlockNeverPassesTheLockBeforeIt(t *testing.T) {
	c, a, _, whole := lockFixture(t, 0)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	conn := must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	go c.servers[0].ServeConn(ctx, must(listener.Accept()))

	const processes, replySize = 50, 4 + 24 + 12 + 4
	var calls []byte
	for a.process = range uint32(processes) {
		for _, procedure := range []uint32{nlmLock, nlmUnlock} {
			message := a.message(nfs3.NewXID(), whole.as(procedure))
			calls = append(append(calls, words(1<<31|uint32(len(message)))...), message...)
		}
	}
	must(conn.Write(calls))
	must(io.ReadFull(conn, make([]byte, 2*processes*replySize)))
	equal(t, len(c.locks()), 0)
}

func TestAHeldLockDoesNotHoldUpItsConnection(t *testing.T) {
	_, a, _, whole := lockFixture(t, time.Hour)
	equal(t, a.ask(whole), nlmOK)
	waiter := a
	waiter.process++
	whole.blocks = true
	answer := make(chan nlmStatus)
	go func() { answer <- waiter.ask(whole) }()
	time.Sleep(20 * time.Millisecond) // Either order is right. This makes the harder one likely.
	equal(t, a.ask(whole.as(nlmUnlock)), nlmOK)
	equal(t, <-answer, nlmOK)
}

// listenForGrants plays a client's portmapper and lock manager, and yields the arguments of each GRANTED.
func listenForGrants(t *testing.T, c *testCluster) <-chan string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	port := listener.Addr().(*net.TCPAddr).Port
	for _, s := range c.servers {
		s.callbacks.portmapPort = uint16(port)
		s.callbacks.timeout = time.Minute
	}
	grants := make(chan string, 10)
	ports := portmap{{service{nlmProgram, nlmVersion, protocolTCP}, uint32(port)}}
	server := rpc.NewServer(slog.New(slog.DiscardHandler), flow.NewBudget(0),
		rpc.Program{Number: portmapProgram, Version: portmapVersion, Serve: ports.serve},
		rpc.Program{Number: nlmProgram, Version: nlmVersion, Serve: func(_ context.Context, call *rpc.Call) error {
			equal(t, call.Procedure, nlmGranted)
			grants <- string(call.Args.Rest())
			call.Reply.Uint32(0, uint32(nlmOK))
			return nil
		}},
	)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go server.ServeConn(t.Context(), conn)
		}
	}()
	return grants
}

func TestABlockedClientIsCalledBack(t *testing.T) {
	c, a, b, whole := lockFixture(t, 0)
	grants := listenForGrants(t, c)
	whole.blocks = true
	equal(t, a.ask(whole), nlmOK)

	// One process gives up through the other front-end, where nothing knows that it waits.
	quitter := b
	quitter.process++
	equal(t, quitter.ask(whole), nlmBlocked)
	equal(t, b.ask(whole), nlmBlocked)
	quitter.Transport = a.Transport
	equal(t, quitter.ask(whole.as(nlmCancel)), nlmOK)

	equal(t, a.ask(whole.as(nlmUnlock)), nlmOK)
	var want xdr.Encoder
	want.String("cookie")
	want.Bool(true)
	b.encodeLock(&want, whole)
	equal(t, <-grants, string(want))
	equal(t, a.ask(whole.as(nlmTest)), nlmDenied)
	equal(t, b.ask(whole.as(nlmCancel)), nlmDenied)
}

func TestLocksObeyExportsAndModes(t *testing.T) {
	c, a, _, whole := lockFixture(t, 0)
	root := must(a.Mount(ctx, "/"))
	shared := whole
	shared.exclusive = false

	stranger := a
	stranger.Client = c.dial(0, "10.9.9.9:700")
	equal(t, stranger.ask(whole), nlmFailed)
	_, _, err := stranger.NewLease(ctx, root)
	refused(t, nfs3.ErrAccess)(nil, err)

	user, private := a, whole
	user.Cred = nfs3.Cred{UID: 1000, GID: 1000}
	private.file = createFile(a.Client, root, "private", 0o600)
	equal(t, user.ask(private), nlmFailed)
	equal(t, user.ask(private.as(nlmTest)), nlmFailed)

	forged := whole
	forged.file = append(nfs3.Handle{}, whole.file...)
	forged.file[15] ^= 1
	equal(t, a.ask(forged), nlmStale)

	// A host at another address cannot release a lock, whatever name it gives.
	equal(t, a.ask(private), nlmOK)
	impostor := a
	impostor.Client = c.dial(0, "127.0.0.2:700")
	equal(t, impostor.ask(private.as(nlmUnlock)), nlmOK)
	equal(t, len(c.locks()), 1)
	must(a.Remove(ctx, root, "private"))
	equal(t, a.ask(private.as(nlmUnlock)), nlmOK)
	equal(t, len(c.locks()), 0)

	c.export(Export{Path: "/", Networks: Loopback(), ReadOnly: true})
	must(c.servers[0].exports.fresh(ctx))
	equal(t, a.ask(whole), nlmReadOnly)
	equal(t, a.ask(shared), nlmOK)
}

func TestOnlyAHostItselfCanReportItsReboot(t *testing.T) {
	c := newCluster(t)
	c.export(Export{Path: "/", Networks: Loopback(), PrivilegedPort: true})
	a := nlmClient{c.dial(0, "127.0.0.1:700"), "a", 1, 3}
	equal(t, a.ask(nlmRequest{procedure: nlmLock, file: createFile(a.Client, must(a.Mount(ctx, "/")), "file", 0o644)}), nlmOK)

	monitor := newStatusMonitor(func() *Server { return c.servers[1] })
	for _, report := range []struct {
		from, host string
		boot       uint32
		locksLeft  int
	}{
		{"10.9.9.9:700", "a", 5, 1},
		{"127.0.0.2:700", "a", 5, 1},
		{"127.0.0.1:40000", "a", 5, 1},
		{"127.0.0.1:700", "b", 5, 1},
		{"127.0.0.1:700", "a", 3, 1},
		{"127.0.0.1:700", "a", 5, 0},
	} {
		var args xdr.Encoder
		args.String(report.host)
		args.Uint32(report.boot)
		monitor.serve(ctx, &rpc.Call{Header: rpc.Header{Procedure: statusNotify}, Peer: netip.MustParseAddrPort(report.from), Args: xdr.NewDecoder(args)})
		if left := len(c.locks()); left != report.locksLeft {
			t.Fatalf("after %+v, %d locks are left", report, left)
		}
	}
}

// Linux sends both without waiting, and the UNLOCK may come first.
func TestAKilledWaiterGetsNoLockBetweenItsUnlockAndItsCancel(t *testing.T) {
	for _, isExclusive := range []bool{false, true} {
		c, holder, waiter, whole := lockFixture(t, 0)
		equal(t, holder.ask(whole), nlmOK)
		held := c.locks()[0]
		awaited := held
		awaited.Owner.Number++
		if !isExclusive {
			awaited.Mode = lock.Shared
		}
		locks := c.servers[1].locks
		equal(t, must(locks.SetOrReserve(ctx, lock.Request{ID: 1}, awaited)), false)
		unlock := awaited
		unlock.Mode = lock.Unlocked
		must(locks.Set(ctx, lock.Request{ID: 2}, unlock))
		equal(t, holder.ask(whole.as(nlmUnlock)), nlmOK)

		_, err := locks.Claim(ctx, awaited)
		equal(t, err, lock.ErrNotWanted)
		equal(t, waiter.ask(whole), nlmOK)
	}
}

// Linux does not repeat an UNLOCK that fails, so the lock would stay for good.
func TestALockCanBeReleasedWhileItsExportIsWithdrawnForAMoment(t *testing.T) {
	c, holder, _, whole := lockFixture(t, 0)
	equal(t, holder.ask(whole), nlmOK)
	equal(t, RemoveExport(ctx, c.db, "/"), nil)
	must(c.servers[0].exports.fresh(ctx))
	equal(t, holder.ask(whole.as(nlmUnlock)), nlmOK)
	equal(t, len(c.locks()), 0)
	equal(t, holder.ask(whole), nlmStale)
}

// A proxy forwards port 111, and all its clients' locks were taken from its address.
func TestAReportOfARebootThroughABalancerReleasesNothing(t *testing.T) {
	c, _, rival, whole := lockFixture(t, 0)
	c.servers[0].isBehindBalancer = true
	holder := c.firstLockerAt(0, "127.0.0.3")
	equal(t, holder.ask(whole), nlmOK)
	report := func(connection uint64) {
		var args xdr.Encoder
		args.String(holder.host)
		args.Uint32(holder.boot + 2)
		call := rpc.Call{Header: rpc.Header{Procedure: statusNotify}, Peer: netip.MustParseAddrPort("127.0.0.1:700"), Connection: connection, Args: xdr.NewDecoder(args)}
		newStatusMonitor(func() *Server { return c.servers[0] }).serve(ctx, &call)
	}
	report(1)
	equal(t, rival.ask(whole), nlmDenied)
	report(0) // A datagram has come from its host itself.
	equal(t, rival.ask(whole), nlmOK)
}
