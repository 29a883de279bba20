package cell

// The model checker runs the real Read, Settle, Scrub and Update. It cannot copy
// a goroutine, so it replays a call from the start, with the replies so far, to
// learn what that sends next. Each answer is kept, which turns the code into a
// state machine of steps.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

const checked = Addr(5)

// A catalogue numbers values from 1, so that a state is small and comparable.
type catalogue[K comparable, V any] struct {
	numbers map[K]uint32
	values  []V
}

func (c *catalogue[K, V]) number(key K, value func() V) uint32 {
	if c.numbers == nil {
		c.numbers, c.values = map[K]uint32{}, make([]V, 1)
	}
	n := c.numbers[key]
	if n == 0 {
		v := value()
		n, c.values = uint32(len(c.values)), append(c.values, v)
		c.numbers[key] = n
	}
	return n
}

type (
	bytesID uint32 // a page, or its header
	chartID uint32
	orderID uint32
	stepID  uint32
)

// A diary is the cell's value: the updates applied so far, a hex digit each. A scenario may have eight, with that of a probe.
type diary uint32

func (d diary) has(entry uint8) bool { return d != 0 && (uint8(d&15) == entry || (d >> 4).has(entry)) }
func (d diary) extends(o diary) bool { return d == o || d > o && (d>>4).extends(o) }
func (d diary) repeats() bool        { return d != 0 && ((d >> 4).has(uint8(d&15)) || (d >> 4).repeats()) }

func diaryIn(body []byte) (d diary) {
	for _, entry := range body[1:][:body[0]] {
		d = d<<4 | diary(entry)
	}
	return d
}

// A verb is a kind of call.
type verb byte

const (
	reading   verb = 'r'
	settling  verb = 's'
	scouring  verb = 'm' // a scrub that writes off a lost page, and also rebuilds the group if nothing fails meanwhile
	updating  verb = 'u'
	trying    verb = 't' // an update that gives up if its edit is called again
	following verb = 'p' // an update whose hint is old, so that it reads first if the page is shared
)

func (v verb) updates() bool { return v == updating || v == trying || v == following }

// looksUp reports whether v is a read that asks one member first. Such a verb is that member's digit.
func (v verb) looksUp() bool { return '0' <= v && v <= '9' }

// A call is all that a call starts from.
type call struct {
	verb
	session    cluster.SessionID
	entry      uint8
	chart      chartID
	hint       bytesID
	hintConfig uint32
}

// An order is an Op on its way to a drive.
type order struct {
	fabric.Op
	drive uint8
	chart chartID
	into  int
	// These concern the cell's mark, which is kept apart from its page.
	setsMark, readsMark bool
	// isRollCall stands for all the answers that confirm a map. fenced is the configuration that the sender had fenced.
	isRollCall bool
	fenced     uint8
}

// A reply is what came of an order. The zero value is none yet.
type reply struct {
	seen    bytesID
	outcome outcome
	resent  bool
}

type outcome uint8

const (
	applied outcome = iota + 1
	mismatched
	refused
	unanswered
	noSpace
)

var outcomeErrors = [...]error{mismatched: fabric.ErrMismatch, refused: fabric.ErrStaleEpoch, unanswered: fabric.ErrUnreachable, noSpace: fabric.ErrNoSpace}

// An exchange is the replies to a step, and the map that its session has by then.
type exchange struct {
	replies [maxMembers]reply
	chart   chartID
}

// A step is a call that waits for some orders, or has returned.
type step struct {
	call
	past   []exchange
	orders []orderID
	chart  chartID
	rotten uint8 // a bit for each drive that the call has reported since its last step

	returned   bool
	notes      [maxStrays]orderID // that it has sent, and does not wait for
	err        error
	value      diary
	declined   bool
	hint       bytesID
	hintConfig uint32
}

// A machine is all the steps that have been discovered.
type machine struct {
	pages  catalogue[string, []byte]
	charts catalogue[chart, chart]
	plans  catalogue[string, *cluster.Map]
	orders catalogue[string, order]
	steps  catalogue[any, *step]
	firsts map[call]stepID
	nexts  map[transition]stepID
	hints  *otter.Cache[Addr, *Page]
	// hasLookups says that the feature is on. Without it, or if skipsFence, nobody fences.
	hasLookups, skipsFence bool
	pipelineDepth          uint64
}

type transition struct {
	from stepID
	exchange
}

func newMachine() *machine {
	return &machine{
		firsts: map[call]stepID{}, nexts: map[transition]stepID{},
		hints: otter.Must(&otter.Options[Addr, *Page]{Executor: func(f func()) { f() }}),
	}
}

func (m *machine) bytesID(b []byte) bytesID {
	if n := m.pages.numbers[string(b)]; n != 0 {
		return bytesID(n)
	}
	return bytesID(m.pages.number(string(b), func() []byte { return slices.Clone(b) }))
}

func (m *machine) image(id bytesID) *image { return (*image)(m.pages.values[id]) }
func (m *machine) step(id stepID) *step    { return m.steps.values[id] }
func (m *machine) order(id orderID) *order { return &m.orders.values[id] }
func (m *machine) chart(id chartID) *chart { return &m.charts.values[id] }

func (m *machine) chartID(c chart) chartID {
	return chartID(m.charts.number(c, func() chart { return c }))
}

func (m *machine) first(c call) stepID {
	if m.firsts[c] == 0 {
		m.firsts[c] = m.replay(c, nil)
	}
	return m.firsts[c]
}

func (m *machine) next(from stepID, e exchange) stepID {
	t := transition{from, e}
	id := m.nexts[t]
	if id == 0 {
		s := m.step(from)
		id = m.replay(s.call, append(slices.Clip(s.past), e))
		m.nexts[t] = id
	}
	return id
}

// A puppet is the session of a call that is being replayed.
type puppet struct {
	*machine
	at     step
	script []exchange
	edits  int
	strays uint64  // Ops that timed out or were resent
	bid    orderID // the first swap since the last edit
	stack  [16]uintptr
	fenced uint8
}

func (m *machine) replay(c call, past []exchange) stepID {
	p := &puppet{machine: m, at: step{call: c, past: past, chart: c.chart}, script: past}
	if m.hints.Invalidate(checked); c.hint != 0 {
		hint := &Page{image: m.image(c.hint), config: c.hintConfig, found: time.Now()}
		if c.verb == following {
			hint.found = hint.found.Add(-2 * hintLife)
		}
		m.hints.Set(checked, hint)
	}
	store, done := newStore(p, m.hints), make(chan struct{})
	store.nonce = p.nonce
	store.depth = m.pipelineDepth
	store.notes.isManual = true
	go func() {
		defer close(done)
		p.run(store)
	}()
	<-done
	if hint := store.Hint(checked); hint != nil {
		p.at.hint, p.at.hintConfig = m.bytesID(hint.image[:]), hint.config
	}

	// A call that starts to read has forgotten how it got there, but for these,
	// unless it is to compare what it reads with what it read last.
	type memory struct {
		call
		stack      [16]uintptr
		orders     [maxMembers]orderID
		bid        orderID
		edits      int
		nonce      uint64
		chart      chartID
		hint       bytesID
		hintConfig uint32
		rotten     uint8
	}
	var key any = p
	comparesReads := p.within("condemn") || p.within("confirmUnwritten") || p.within("askTheRest")
	if s := &p.at; !s.returned && !comparesReads && !slices.ContainsFunc(s.orders, func(o orderID) bool { return m.order(o).Patches != nil }) {
		c.hint, c.hintConfig = 0, 0
		k := memory{c, p.stack, [maxMembers]orderID{}, p.bid, min(p.edits, 2), p.nonce(), s.chart, s.hint, s.hintConfig, s.rotten}
		copy(k.orders[:], s.orders)
		key = k
	}
	// Of a call that has returned, only the outcome matters.
	type result struct {
		call
		value      diary
		declined   bool
		chart      chartID
		hint       bytesID
		hintConfig uint32
		notes      [maxStrays]orderID
	}
	if s := &p.at; s.returned && s.err == nil {
		key = result{c, s.value, s.declined, s.chart, s.hint, s.hintConfig, s.notes}
	}
	return stepID(m.steps.number(key, func() *step { return &p.at }))
}

// within reports whether the call waits inside the named method.
func (p *puppet) within(method string) bool {
	return slices.ContainsFunc(p.stack[:], func(pc uintptr) bool { return strings.HasSuffix(runtime.FuncForPC(pc-1).Name(), ")."+method) })
}

func (p *puppet) run(store *Store) {
	var page *Page
	switch ctx, s := context.Background(), &p.at; s.verb {
	case reading, '0', '1', '2', '3':
		page, s.err = store.Read(ctx, checked)
	case settling:
		page, s.err = store.Settle(ctx, checked)
	case scouring:
		page, s.err = store.scrubOrWriteOff(ctx, checked)
	default:
		page, s.err = store.Update(ctx, checked, p.edit)
		store.sendRested()
		store.sendRested()
	}
	if p.at.returned = true; p.at.err == nil {
		p.at.value = diaryIn(page.Body())
	}
}

func (p *puppet) edit(body []byte) bool {
	p.edits, p.bid = p.edits+1, 0
	if p.at.declined = p.at.verb == trying && p.edits > 1; !p.at.declined {
		body[0]++
		body[body[0]] = p.at.entry
	}
	return !p.at.declined
}

// nonce differs between calls. Within a call it changes only once an Op may have gone
// astray, which saves many states. Repeating a nonce can only let more swaps land.
func (p *puppet) nonce() uint64 { return p.strays<<8 | uint64(p.at.entry) }

func (p *puppet) Do(m *cluster.Map, ops []cluster.Op) {
	if p.edits > 0 && p.bid == 0 && len(ops[0].Patches) > 0 && !(*header)(ops[0].Patches[0].Data).isReservation() {
		p.bid = p.orderID(m, ops[0])
	}
	if len(p.script) == 0 {
		for _, op := range ops {
			p.at.orders = append(p.at.orders, p.orderID(m, op))
		}
		runtime.Callers(0, p.stack[:])
		runtime.Goexit()
	}
	for i := range ops {
		r := p.script[0].replies[i]
		ops[i].Err, ops[i].Resent = outcomeErrors[r.outcome], r.resent
		if r.resent || r.outcome == unanswered {
			p.strays++
		}
		copy(ops[i].Into, p.pages.values[r.seen])
	}
	p.at.chart, p.script = p.script[0].chart, p.script[1:]
	p.at.rotten = 0
}

func (p *puppet) orderID(under *cluster.Map, op cluster.Op) orderID {
	m := p.machine
	o := order{Op: fabric.Op{Verb: op.Verb, Space: op.Space}, drive: uint8(op.Drive), chart: chartID(under.NextSession), into: len(op.Into)}
	o.readsMark = len(op.Into) == markSize
	o.isRollCall, o.fenced = op.Drive == rollCallDrive, p.fenced
	o.Compare.Data = slices.Clone(op.Compare.Data)
	key := fmt.Append(nil, o.Verb, o.drive, o.chart, o.into, string(o.Compare.Data), o.Space, o.fenced)
	for _, patch := range op.Patches {
		if patch.Offset -= op.Offset; op.Space == fabric.Scratch {
			patch.Offset = 0
		}
		if isInMark := patch.Offset < 0 || patch.Offset >= Size; isInMark {
			o.setsMark = len(patch.Data) == markSize && m.chart(o.chart).plan != 0
			key = fmt.Append(key, " ", o.setsMark)
			continue
		}
		o.Patches = append(o.Patches, fabric.Patch{Offset: patch.Offset, Data: m.pages.values[m.bytesID(patch.Data)]})
		key = fmt.Append(key, " ", patch.Offset, m.bytesID(patch.Data))
	}
	return orderID(m.orders.number(string(key), func() order { return o }))
}

// Map smuggles the chart's number in a field that cells do not use.
func (p *puppet) Map() *cluster.Map {
	c := p.chart(p.at.chart)
	if c.plan != 0 {
		m := *p.plans.values[c.plan]
		m.NextSession = cluster.SessionID(p.at.chart)
		return &m
	}
	return &cluster.Map{Epoch: uint64(c.epoch), NextSession: cluster.SessionID(p.at.chart), Groups: []cluster.Group{c.group()}, Features: p.features(nil)}
}

// Await takes a step if the call has sent nothing, so that it can learn of a new map.
func (p *puppet) Await(_ context.Context, m *cluster.Map, cause error) error {
	if errors.Is(cause, errShort) {
		p.Do(m, []cluster.Op{{Drive: m.Groups[0].Members[0].Drive}})
	}
	return nil
}

// ReportRot is heeded only by the real policy. In the sketch, a restart has the same effect.
func (p *puppet) ReportRot(_ *cluster.Map, drive cluster.DriveID) {
	if p.chart(p.at.chart).plan != 0 {
		p.at.rotten |= 1 << drive
	}
}

func (p *puppet) ID() cluster.SessionID    { return p.at.session }
func (p *puppet) Abandon(error)            {} // the call then fails
func (p *puppet) Context() context.Context { return context.Background() }
func (p *puppet) Logger() *slog.Logger     { return slog.New(slog.DiscardHandler) }
func (p *puppet) Random() uint64           { return 0 }

func (p *puppet) NoteLost(context.Context, cluster.LostPage) error         { return nil }
func (p *puppet) NoteSound(context.Context, cluster.GroupID, uint32) error { return nil }

func (p *puppet) NoteSpread(context.Context, cluster.GroupID) error { return nil }
