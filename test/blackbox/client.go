package main

import (
	"bufio"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"
)

var errNoAnswer = errors.New("no answer")

// A client is one machine with one request at a time. It records each.
type client struct {
	*run
	name string
	ip   net.IP
	rng  *rand.Rand
	key  accessKey

	uid, stamp, xid uint32
	port            int           // the source port, if it matters
	pinned          *node         // the front-end for the first try; otherwise any
	patience        time.Duration // for one try; it grows with each
	once            bool          // it never sends anything again
	numbers         bool          // it repeats S3 requests, as an AWS SDK does
	leavesOpen      bool          // it does not close a connection on which it has given up
	keyExpired      bool          // so its retries may get 503 for two minutes (s3.md)

	targets []*node // what it connects to, if not the front-ends' own addresses
	conns   map[string]*conn
	shunned map[*node]time.Time
	last    *Op
	from    *node // which front-end answered last
}

const persistence = 100 * time.Second // Shoal knows a resent call for two minutes

// lastTry is how far beyond a client's persistence its last try may end, whatever its patience.
const lastTry = 10 * time.Second

func (r *run) client(name string) *client {
	n := r.clients.Add(1)
	name = fmt.Sprint(name, n)
	c := &client{run: r, name: name, ip: net.IPv4(10, 1, byte(1+n/250), byte(1+n%250)), rng: r.random(name), key: r.key,
		patience: 40 * time.Second, conns: map[string]*conn{}, shunned: map[*node]time.Time{}}
	if c.xid, c.targets = c.rng.Uint32(), r.addresses; r.clientIP != nil {
		c.ip = r.clientIP(n)
	}
	return c
}

func (c *client) at(fe *node) *client {
	c.pinned = fe
	return c
}

func (c *client) as(uid uint32) *client {
	c.uid = uid
	return c
}

func (c *client) with(key accessKey) *client {
	c.key = key
	return c
}

// givingUp makes the client wait so long for an answer, and never try again.
func (c *client) givingUp(after time.Duration, leaveOpen bool) *client {
	c.patience, c.once, c.leavesOpen = after, true, leaveOpen
	return c
}

// failingOver makes the client act like a hard mount whose address moves after a silence.
func (c *client) failingOver(after time.Duration, leaveOpen bool) *client {
	c.patience, c.once, c.leavesOpen = after, false, leaveOpen
	return c
}

func (c *client) choose(try int) *node {
	if c.pinned != nil && (try == 0 || c.patience > 10*time.Second) {
		return c.pinned
	}
	all := c.targets
	if all == nil {
		all = c.frontends
	}
	fit := slices.DeleteFunc(slices.Clone(all), func(fe *node) bool { return time.Now().Before(c.shunned[fe]) })
	if len(fit) == 0 {
		time.Sleep(50 * time.Millisecond)
		fit = all
	}
	return fit[c.rng.IntN(len(fit))]
}

type conn struct {
	*net.TCPConn
	r *bufio.Reader
}

func (c *client) connect(fe *node, port string) (*conn, error) {
	address := net.JoinHostPort(fe.ip, port)
	if k := c.conns[address]; k != nil {
		return k, nil
	}
	d := net.Dialer{Timeout: min(c.patience, 2*time.Second), LocalAddr: &net.TCPAddr{IP: c.ip, Port: c.port}, KeepAlive: -1}
	nc, err := d.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	c.conns[address] = &conn{nc.(*net.TCPConn), bufio.NewReader(nc)}
	return c.conns[address], nil
}

// warm opens the connections to the pinned front-end, and shows the client's rights on them.
func (c *client) warm() *client {
	must(c.getattr(c.root))
	must(c.s3("HEAD", bucket, nil))
	return c
}

func (c *client) drop(fe *node, port string, leaveOpen bool) {
	address := net.JoinHostPort(fe.ip, port)
	if k := c.conns[address]; k != nil && leaveOpen {
		time.AfterFunc(3*time.Minute, func() { k.Close() })
	} else if k != nil {
		k.Close()
	}
	delete(c.conns, address)
}

// unacknowledged is how many bytes the other end's kernel has yet to confirm.
func (k *conn) unacknowledged() int {
	n := int32(-1)
	if raw, err := k.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			syscall.Syscall(syscall.SYS_IOCTL, fd, syscall.TIOCOUTQ, uintptr(unsafe.Pointer(&n)))
		})
	}
	return int(n)
}

func (c *client) begin(what string) *Op {
	op := &Op{Client: c.name, What: what, Outcome: unknown}
	c.mu.Lock()
	defer c.mu.Unlock()
	op.ID, op.Start = len(c.Ops), c.now()
	op.End, c.last, c.Ops = op.Start, op, append(c.Ops, op)
	return op
}

// try sends a request once, and lets receive read the answer. It fails if no whole answer came.
func (c *client) try(op *Op, fe *node, port string, wire []byte, patience time.Duration, receive func(*conn) error) error {
	k, err := c.connect(fe, port)
	if err == nil {
		t := Try{Node: fe.name, Sent: c.now()}
		deadline := time.Now().Add(patience)
		k.SetDeadline(deadline)
		if _, err = k.Write(wire); err == nil {
			for wait := 5 * time.Millisecond; time.Now().Add(wait).Before(deadline); wait = min(2*wait, 25*time.Millisecond) {
				k.SetReadDeadline(time.Now().Add(wait))
				if _, err := k.r.Peek(1); !errors.Is(err, os.ErrDeadlineExceeded) {
					break
				}
				if k.unacknowledged() == 0 {
					t.Arrived = c.now()
					break
				}
			}
			k.SetReadDeadline(deadline)
			err = receive(k)
		} else if !errors.Is(err, os.ErrDeadlineExceeded) && receive(k) == nil { // refused before it was all sent
			err = nil
			c.drop(fe, port, false)
		}
		t.End, t.Answered = c.now(), err == nil
		t.LeftOpen = c.leavesOpen && errors.Is(err, os.ErrDeadlineExceeded)
		if op.Tries = append(op.Tries, t); err != nil {
			c.drop(fe, port, t.LeftOpen)
		}
	}
	if op.End, c.from = c.now(), fe; err != nil {
		c.shunned[fe] = time.Now().Add(time.Second)
		op.Answer = "no answer"
		if len(op.Tries) == 0 {
			op.Outcome, op.Answer = refused, "not sent"
		}
		return errNoAnswer
	}
	return nil
}

// A status is an answer other than success.
type status string

func (s status) Error() string { return string(s) }

func answered(err error, codes ...string) bool {
	s, _ := err.(status)
	return slices.Contains(codes, string(s))
}

func busy(err error) bool    { return answered(err, "JUKEBOX", "503 SlowDown", "503") }
func noSpace(err error) bool { return answered(err, "NOSPC", "507 InsufficientStorage") }
func ioError(err error) bool { return answered(err, "IO", "SERVERFAULT", "500 InternalError", "500") }
func missing(err error) bool { return answered(err, "NOENT", "404 NoSuchKey", "404") }

// conclude records the answer. An error leaves the outcome open unless it is a verdict on the request.
func (c *client) conclude(op *Op, err error) {
	op.Outcome, op.Answer = acked, ""
	if err == nil {
		return
	}
	op.Outcome, op.Answer = refused, err.Error()
	resent := slices.ContainsFunc(op.Tries, func(t Try) bool { return !t.Answered })
	if ioError(err) || resent && (busy(err) || noSpace(err)) {
		op.Outcome = unknown
	}
	if !c.mayFail.Load() {
		c.expect("P76", !ioError(err), "an I/O error within the budget of faults", op)
		if !c.mayRefuse.Load() {
			c.expect("P30", !noSpace(err), "a refusal for space in a cluster that has room", op)
		}
	}
}

// judged reports whether the last request got one of the answers that its sender can make sense of.
// Silence, and refusals that invite a retry or that conclude has judged, pass too.
func (c *client) judged(err error, codes ...string) bool {
	fine := err == nil || err == errNoAnswer || busy(err) || noSpace(err) || ioError(err) || answered(err, codes...)
	promise := "P12"
	if answered(err, "XDEV") {
		promise = "P118"
	}
	c.expect(promise, fine, "an answer that nothing explains: %v", err, c.last)
	return err == nil
}

// step notes what the last request did to a register.
func (c *client) step(s Step) { c.last.Steps = append(c.last.Steps, s) }
