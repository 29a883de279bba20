package mount

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/mount/mounttest"
	"shoal/internal/nfsclient"
	"shoal/test/testtier"
)

// A network is the only way from one mount to a front-end. It empties the list of
// front-ends, so the mount keeps to it.
type network struct {
	listener net.Listener
	mount    mounttest.Mount
	// calls counts those that programs wait for.
	calls atomic.Int64
	// stretchesLeases makes the leases of directories last for an hour.
	stretchesLeases atomic.Bool
	// clockAhead is added to the time that replies tell.
	clockAhead atomic.Int64
	// isCut loses everything.
	isCut atomic.Bool
	// keepsWrite makes it keep the next WRITE, in place of passing it on.
	keepsWrite atomic.Bool
	keptWrite  chan []byte
	// beforeLookup is called with each LOOKUP, before that is passed on.
	beforeLookup atomic.Pointer[func(call []byte)]
	// beforeView is the same for each call that asks about directories.
	beforeView atomic.Pointer[func()]
	// duringLookup is called once, before the next LOOKUP is passed on. Other calls overtake that.
	duringLookup atomic.Pointer[func()]
	// beforeGetAttr is called before each GETATTR. Until it returns, that connection's later calls wait too.
	beforeGetAttr atomic.Pointer[func()]
	// beforeAccess is called once, before the next ACCESS is passed on.
	beforeAccess atomic.Pointer[func()]
	// failsViews answers each call about directories with an I/O error.
	failsViews atomic.Bool
	// refusesLocks answers each call that sets or releases a lock as if its export had been withdrawn. refusedLocks counts those.
	refusesLocks atomic.Bool
	refusedLocks atomic.Int64
	// beforeWrite is called once, before the next WRITE is passed on.
	beforeWrite atomic.Pointer[func()]
	// beforeCreate is called once, before the next CREATE is passed on.
	beforeCreate atomic.Pointer[func()]
	// beforeRemove is called once, before the next REMOVE is passed on.
	beforeRemove atomic.Pointer[func()]
	// beforeRename is called once, before the next RENAME is passed on.
	beforeRename atomic.Pointer[func()]
	// afterRename is called once, before the reply to the next RENAME is passed on. Other replies overtake that.
	afterRename atomic.Pointer[func()]
	// afterSetAttr is the same for the next SETATTR.
	afterSetAttr atomic.Pointer[func()]
	// afterRemove is the same for the next REMOVE.
	afterRemove atomic.Pointer[func()]
	// afterEachRemove is the same for every REMOVE, for as long as it is stored.
	afterEachRemove atomic.Pointer[func()]
	// afterCreate is as afterRename, for the next CREATE.
	afterCreate atomic.Pointer[func()]
	// afterLink is the same for the next LINK.
	afterLink atomic.Pointer[func()]
	// afterClone is the same for the next CLONE.
	afterClone atomic.Pointer[func()]
	// afterLock is the same for every call that sets or releases a lock, for as long as it is stored.
	afterLock atomic.Pointer[func()]
	// stallsPage stops for a while in the middle of the next record that holds a page. stalled gets the error of sending the rest.
	stallsPage atomic.Bool
	stalled    chan error

	mu    sync.Mutex
	conns []net.Conn
}

// newDistantScene starts a cluster, and mounts it twice. here is behind the network.
func newDistantScene(t *testing.T) (scene, *network) {
	t.Parallel()
	return newLoneDistantScene(t)
}

// newLoneDistantScene is for a test that cuts the network, or has it keep a write. It runs alone.
// A program that another test starts inherits this process's files, and closes them as it begins.
// It would wait there for the unsent bytes, and meanwhile keep open the sockets that hangUp closes.
func newLoneDistantScene(t *testing.T) (scene, *network) {
	mounttest.Require(t)
	if testtier.Quick() {
		t.Skip("needs a cluster")
	}
	binary := localtest.Binary(t)
	s := scene{T: t, binary: binary, path: "/", Cluster: localtest.Start(t, local.Options{Binary: binary, Shape: local.Shape{Frontends: 1}})}
	n := &network{listener: must(net.Listen("tcp", "127.0.0.1:0")), keptWrite: make(chan []byte, 1), stalled: make(chan error, 1)}
	t.Cleanup(func() {
		n.listener.Close()
		n.hangUp()
	})
	go func() {
		for near, err := n.listener.Accept(); err == nil; near, err = n.listener.Accept() {
			go n.join(near, s.File.Frontends[0].NFS)
		}
	}()
	s.there = mounttest.Start(t, binary, s.source()).Dir
	n.mount = mounttest.Start(t, binary, "nfs://"+n.listener.Addr().String()+"/")
	s.here = n.mount.Dir
	t.Cleanup(n.heal)
	return s, n
}

func (n *network) join(near net.Conn, frontend string) {
	const procNull, procList, procSetAttr, procLookup, procWrite, procCreate, procRemove, procRename, procLink = 0, 1, 2, 3, 7, 8, 12, 14, 15
	const procGetAttr, procSetLock, procDirs, procRenew, procClone, procAccess = 1, 5, 6, 7, 32, 4
	defer near.Close()
	far, err := net.Dial("tcp", frontend)
	if err != nil {
		return
	}
	n.mu.Lock()
	n.conns = append(n.conns, near, far)
	n.mu.Unlock()
	word := binary.BigEndian.Uint32
	var listings, views, failedViews, locks, raced sync.Map // by xid
	go func() {
		defer far.Close()
		n.carry(far, near, func(call []byte) []byte {
			program, procedure := word(call[12:]), word(call[20:])
			isView := program == nfsclient.ProgramFrontends && (procedure == procDirs || procedure == procRenew)
			if (isView && procedure != procRenew) || (program == nfsclient.ProgramNFS && procedure != procNull) {
				n.calls.Add(1)
			}
			if race := n.beforeView.Load(); race != nil && isView {
				(*race)()
			}
			if isView && n.stretchesLeases.Load() {
				views.Store(word(call), true)
			}
			if isView && n.failsViews.Load() {
				failedViews.Store(word(call), true)
				binary.BigEndian.PutUint32(call[20:], procNull)
			}
			if program == nfsclient.ProgramFrontends && procedure == procList {
				listings.Store(word(call), true)
			}
			if race := n.beforeLookup.Load(); race != nil && program == nfsclient.ProgramNFS && procedure == procLookup {
				(*race)(call)
			}
			if program == nfsclient.ProgramNFS && procedure == procLookup {
				if race := n.duringLookup.Swap(nil); race != nil {
					go func() {
						(*race)()
						writeRecord(far, call)
					}()
					return nil
				}
			}
			if program == nfsclient.ProgramNFS && procedure == procWrite && n.keepsWrite.Swap(false) {
				n.keptWrite <- call
				return nil
			}
			if program == nfsclient.ProgramNFS && procedure == procWrite {
				if race := n.beforeWrite.Swap(nil); race != nil {
					(*race)()
				}
			}
			if program == nfsclient.ProgramNFS && procedure == procCreate {
				if race := n.afterCreate.Swap(nil); race != nil {
					raced.Store(word(call), *race)
				}
				if race := n.beforeCreate.Swap(nil); race != nil {
					(*race)()
				}
			}
			if program == nfsclient.ProgramNFS && procedure == procRename {
				if race := n.afterRename.Swap(nil); race != nil {
					raced.Store(word(call), *race)
				}
				if race := n.beforeRename.Swap(nil); race != nil {
					(*race)()
				}
			}
			if program == nfsclient.ProgramNFS && procedure == procRemove {
				if race := cmp.Or(n.afterRemove.Swap(nil), n.afterEachRemove.Load()); race != nil {
					raced.Store(word(call), *race)
				}
				if race := n.beforeRemove.Swap(nil); race != nil {
					(*race)()
				}
			}
			if wait := n.beforeGetAttr.Load(); wait != nil && program == nfsclient.ProgramNFS && procedure == procGetAttr {
				(*wait)()
			}
			if program == nfsclient.ProgramNFS && procedure == procAccess {
				if race := n.beforeAccess.Swap(nil); race != nil {
					(*race)()
				}
			}
			if program == nfsclient.ProgramNFS && procedure == procSetAttr {
				if race := n.afterSetAttr.Swap(nil); race != nil {
					raced.Store(word(call), *race)
				}
			}
			if program == nfsclient.ProgramNFS && procedure == procLink {
				if race := n.afterLink.Swap(nil); race != nil {
					raced.Store(word(call), *race)
				}
			}
			if program == nfsclient.ProgramFrontends && procedure == procClone {
				if race := n.afterClone.Swap(nil); race != nil {
					raced.Store(word(call), *race)
				}
			}
			if race := n.afterLock.Load(); race != nil && program == nfsclient.ProgramLeases && procedure == procSetLock {
				raced.Store(word(call), *race)
			}
			if program == nfsclient.ProgramLeases && procedure == procSetLock && n.refusesLocks.Load() {
				locks.Store(word(call), true)
				binary.BigEndian.PutUint32(call[20:], procNull)
			}
			return call
		})
	}()
	n.carry(near, far, func(reply []byte) []byte {
		const verifierSize, verifier = 16, 20
		if word(reply[verifierSize:]) == 8 {
			binary.BigEndian.PutUint64(reply[verifier:], binary.BigEndian.Uint64(reply[verifier:])+uint64(n.clockAhead.Load()))
		}
		if _, isView := views.LoadAndDelete(word(reply)); isView {
			return bytes.ReplaceAll(reply, quietLease(fs.MountLeaseTerm), quietLease(time.Hour))
		}
		if _, isListing := listings.LoadAndDelete(word(reply)); isListing {
			const headerAndStatus = 28
			return append(reply[:headerAndStatus], 0, 0, 0, 0)
		}
		if race, isRaced := raced.LoadAndDelete(word(reply)); isRaced {
			go func() {
				race.(func())()
				if !n.isCut.Load() {
					writeRecord(near, reply)
				}
			}()
			return nil
		}
		if _, isFailed := failedViews.LoadAndDelete(word(reply)); isFailed {
			return binary.BigEndian.AppendUint32(reply, uint32(nfsclient.ErrIO))
		}
		if _, isLock := locks.LoadAndDelete(word(reply)); isLock {
			n.refusedLocks.Add(1)
			return binary.BigEndian.AppendUint32(reply, uint32(nfsclient.ErrStale))
		}
		return reply
	})
}

// quietLease returns the words by which DIRS leases a directory that is not busy.
func quietLease(term time.Duration) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(term.Microseconds())<<32)
}

func (n *network) carry(to, from net.Conn, edit func(record []byte) []byte) {
	for record := readRecord(from); record != nil; record = readRecord(from) {
		if record = edit(record); record == nil || n.isCut.Load() {
			continue
		}
		if len(record) > 4096 && n.stallsPage.Swap(false) {
			n.stalled <- writeRecordSlowly(to, record)
		} else {
			writeRecord(to, record)
		}
	}
}

func writeRecordSlowly(to net.Conn, record []byte) error {
	half := len(record) / 2
	to.Write(append(binary.BigEndian.AppendUint32(nil, lastFragment|uint32(len(record))), record[:half]...))
	time.Sleep(1200 * time.Millisecond) // The mount looks for a request's caller twice a second.
	_, err := to.Write(record[half:])
	return err
}

const lastFragment = 1 << 31

// readRecord returns nil when the connection has ended.
func readRecord(from net.Conn) []byte {
	var mark uint32
	if binary.Read(from, binary.BigEndian, &mark) != nil {
		return nil
	}
	record := make([]byte, mark&^lastFragment)
	if _, err := io.ReadFull(from, record); err != nil {
		return nil
	}
	return record
}

func writeRecord(to net.Conn, record []byte) {
	to.Write(append(binary.BigEndian.AppendUint32(nil, lastFragment|uint32(len(record))), record...))
}

func (n *network) hangUp() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, conn := range n.conns {
		conn.Close()
	}
	n.conns = nil
}

// heal ends a cut. Nothing that was sent during it is delivered.
func (n *network) heal() {
	n.hangUp()
	n.isCut.Store(false)
}

// deliver gives the front-end a call that the network has kept, and throws its reply away.
func (s scene) deliver(call []byte) {
	conn := must(net.Dial("tcp", s.File.Frontends[0].NFS))
	defer conn.Close()
	writeRecord(conn, call)
	readRecord(conn)
}

// awaitEnd fails the test unless wait returns in time.
func (s scene) awaitEnd(what string, wait func() error) {
	s.Helper()
	done := make(chan error, 1)
	go func() { done <- wait() }()
	select {
	case <-done:
	case <-time.After(patience / 2):
		s.Fatalf("%s has not ended", what)
	}
}
