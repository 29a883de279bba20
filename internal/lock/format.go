package lock

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// The records, by their keys. Every value starts with formatVersion.
//
//	| Locks | 'a' | client | file |            a client's account of a file
//	| Locks | 'f' | file |                     the summary of a file's locks
//	| Locks | 'f' | file | client | owner |    a holding: what one owner holds of the file
//	| Locks | 'l' | client |                   a mount's lease, or only the stamp of a reboot
//	| Locks | 's' | client | way |             the senders that share a client's name and addresses
//
// Accounts outlive the locks by minutes, and a crowd that is being denied writes nothing
// else. So they lie apart, where those who look for a conflict need not pass over them.
// They also show which files a client has locked.
const (
	formatVersion = 1

	accountRecord = 'a'
	fileRecord    = 'f'
	leaseRecord   = 'l'
	sendersRecord = 's'

	clientSize     = len(ClientID{})
	accountKeySize = 2 + clientSize + 8
	summaryKeySize = 2 + 8
	holdingKeySize = summaryKeySize + clientSize + 8
	leaseKeySize   = 2 + clientSize
	sendersKeySize = 2 + clientSize + 8
)

func accountPrefix(c ClientID) codec.Writer {
	return append(codec.Writer{keyspace.Locks, accountRecord}, c[:]...)
}

func accountKey(c ClientID, f File) []byte { return accountPrefix(c).Word(uint64(f)) }

func parseAccountKey(key []byte) (ClientID, File) {
	return ClientID(key[2:]), File(binary.BigEndian.Uint64(key[2+clientSize:]))
}

func summaryKey(f File) []byte { return codec.Writer{keyspace.Locks, fileRecord}.Word(uint64(f)) }

// holdingPrefix starts the keys of a file's summary and of all its holdings.
func holdingPrefix(f File) []byte { return summaryKey(f) }

// holdingSpan bounds a file's holdings, without its summary.
func holdingSpan(f File) (from, to []byte) {
	return append(summaryKey(f), 0), keyspace.End(summaryKey(f))
}

func clientHoldingPrefix(f File, c ClientID) codec.Writer { return append(holdingPrefix(f), c[:]...) }

func holdingKey(f File, o Owner) []byte { return clientHoldingPrefix(f, o.Client).Word(o.Number) }

func parseFile(key []byte) File { return File(binary.BigEndian.Uint64(key[2:])) }

func parseHoldingKey(key []byte) (File, Owner) {
	rest := key[summaryKeySize:]
	return parseFile(key), Owner{ClientID(rest), binary.BigEndian.Uint64(rest[clientSize:])}
}

func leaseKey(c ClientID) []byte { return append([]byte{keyspace.Locks, leaseRecord}, c[:]...) }

func sendersKey(c ClientID, way uint32) []byte {
	return append(codec.Writer{keyspace.Locks, sendersRecord}, c[:]...).Word(uint64(way))
}

// checkRecord is the txn.Format of them all, so the decoders need return no error.
func checkRecord(key, value []byte) error {
	r := codec.NewReader(value)
	r.Require(r.Byte() == formatVersion)
	is := func(kind byte, keySize int) bool { return len(key) == keySize && key[1] == kind }
	switch {
	case is(accountRecord, accountKeySize):
		new(account).read(&r)
	case is(fileRecord, summaryKeySize):
		new(summary).read(&r)
	case is(fileRecord, holdingKeySize):
		new(holding).read(&r)
	case is(leaseRecord, leaseKeySize):
		new(lease).read(&r)
	case is(sendersRecord, sendersKeySize):
		new(senders).read(&r)
	default:
		r.Require(false)
	}
	return r.End()
}

// decode fills in a record from a value that has been checked, unless that is nil.
func decode(value []byte, read func(*codec.Reader)) {
	if value != nil {
		r := codec.NewReader(value[1:])
		read(&r)
	}
}

// A summary counts a file's holdings. It exists only while there are any.
//
//	| version | owners | writers |
type summary struct {
	version uint64 // changes with every holding of the file
	owners  int
	writers int // the owners that hold something exclusively
}

func (s summary) with(held Ranges) summary {
	return summary{s.version, s.owners + held.count(), s.writers + held.countExclusive()}
}

func (s summary) without(held Ranges) summary {
	return summary{s.version, s.owners - held.count(), s.writers - held.countExclusive()}
}

// admits reports whether the counts alone show that no lock of a mode can meet a conflict.
func (s summary) admits(m Mode) bool {
	return m == Unlocked || s.owners <= 0 || (m == Shared && s.writers <= 0)
}

func (s summary) isPossible() bool { return 0 <= s.writers && s.writers <= s.owners }

func (s summary) encode() []byte {
	if s.owners == 0 {
		return nil
	}
	return codec.Writer{formatVersion}.Word(s.version).Uint(uint64(s.owners)).Uint(uint64(s.writers))
}

func (s *summary) read(r *codec.Reader) {
	*s = summary{version: r.Word(), owners: int(r.Uint()), writers: int(r.Uint())}
	r.Require(s.owners > 0 && s.isPossible())
}

func decodeSummary(value []byte) (s summary) {
	decode(value, s.read)
	return s
}

// A holding is all that one owner holds of one file. It exists only while that is anything.
// Each range is stored as its distance from the one before, its length (0 to the end), and its mode.
//
//	| host | address | pid | boot | since | count | ( gap | length | mode )... |
type holding struct {
	file  File
	owner Owner
	Holder
	ranges Ranges
}

func (h *holding) lock(r Range) Lock { return Lock{h.file, h.owner, r, h.Holder} }

func (h *holding) conflictWith(want Lock) *Lock {
	i := slices.IndexFunc(h.ranges, want.conflictsWith)
	if i < 0 || h.owner == want.Owner {
		return nil
	}
	conflict := h.lock(h.ranges[i])
	return &conflict
}

func (h *holding) encode() []byte {
	if len(h.ranges) == 0 {
		return nil
	}
	w := codec.Writer{formatVersion}.String(h.Host[:min(len(h.Host), MaxHost)]).String(h.Address)
	w = w.Uint(uint64(h.PID)).Uint(uint64(h.Boot)).Int(h.Since.UnixMicro()).Uint(uint64(len(h.ranges)))
	var previousEnd uint64
	for _, r := range h.ranges {
		length := r.End - r.Start
		if r.End == ToEnd {
			length = 0
		}
		w = w.Uint(r.Start - previousEnd).Uint(length).Byte(byte(r.Mode))
		previousEnd = r.End
	}
	return w
}

func (h *holding) read(r *codec.Reader) {
	h.Host, h.Address = string(r.Bytes()), string(r.Bytes())
	h.PID, h.Boot, h.Since = uint32(r.Uint()), uint32(r.Uint()), time.UnixMicro(r.Int())
	var previousEnd uint64
	for range r.Count() {
		next := Range{Start: previousEnd + r.Uint(), End: ToEnd}
		if length := r.Uint(); length != 0 {
			next.End = next.Start + length
		}
		next.Mode = Mode(r.Byte())
		r.Require(previousEnd <= next.Start && next.Start < next.End && (next.Mode == Shared || next.Mode == Exclusive))
		h.ranges = append(h.ranges, next)
		previousEnd = next.End
	}
	r.Require(len(h.ranges) > 0)
}

func decodeHolding(f File, o Owner, value []byte) holding {
	h := holding{file: f, owner: o}
	decode(value, h.read)
	return h
}

// An account is what one client has lately asked of one file. Its record carries
// the stamps of those requests.
//
//	| used | boot | holdings | count | ( id | verdict )... | count | ticket... |
type account struct {
	used     time.Time // by the last request
	boot     uint32    // the latest that any request has named
	holdings int
	answers  []answer // oldest first
	tickets  []ticket // oldest first

	grown int // is not stored: the bytes that its holdings have gained since it was read
}

// An account keeps this many of each, and then forgets the oldest. A copy of a request
// that has been forgotten is still stopped by the stamps, if it was held up. A waiter
// whose ticket has been forgotten gets its lock when it next asks.
const (
	maxAnswers = 48
	maxTickets = 112

	_ = uint(txn.MaxValue - 32 - 9*maxAnswers - 8*maxTickets)
)

type answer struct {
	id      uint64
	verdict bool
}

func (a *account) verdictOf(id uint64) (verdict, found bool) {
	i := slices.IndexFunc(a.answers, func(past answer) bool { return past.id == id })
	return i >= 0 && a.answers[i].verdict, i >= 0
}

func (a *account) remember(id uint64, verdict bool, now time.Time) {
	a.used = now
	a.answers = keepLast(append(a.answers, answer{id, verdict}), maxAnswers)
}

func keepLast[T any](list []T, n int) []T { return list[max(0, len(list)-n):] }

// A ticket says that one of a client's owners waits for a certain lock.
type ticket uint64

func ticketFor(want Lock) ticket {
	return ticket(xxhash.Sum64(codec.Writer{byte(want.Mode)}.Word(want.Owner.Number).Word(want.Start).Word(want.End)))
}

func (a *account) hasTicket(t ticket) bool { return slices.Contains(a.tickets, t) }

func (a *account) addTicket(t ticket) {
	a.removeTicket(t)
	a.tickets = keepLast(append(a.tickets, t), maxTickets)
}

func (a *account) removeTicket(t ticket) {
	a.tickets = slices.DeleteFunc(a.tickets, func(other ticket) bool { return other == t })
}

func (a *account) encode() []byte {
	w := codec.Writer{formatVersion}.Int(a.used.UnixMicro()).Uint(uint64(a.boot)).Int(int64(a.holdings))
	w = w.Uint(uint64(len(a.answers)))
	for _, past := range a.answers {
		w = appendBool(w.Word(past.id), past.verdict)
	}
	w = w.Uint(uint64(len(a.tickets)))
	for _, t := range a.tickets {
		w = w.Word(uint64(t))
	}
	return w
}

func (a *account) read(r *codec.Reader) {
	a.used, a.boot, a.holdings = time.UnixMicro(r.Int()), uint32(r.Uint()), int(r.Int())
	for range r.Count() {
		a.answers = append(a.answers, answer{id: r.Word(), verdict: r.Byte() != 0})
	}
	for range r.Count() {
		a.tickets = append(a.tickets, ticket(r.Word()))
	}
}

func decodeAccount(value []byte) (a account) {
	decode(value, a.read)
	return a
}

// A lease is the life of a mount's locks.
//
//	| renewals | is live |
type lease struct {
	renewals uint64
	// isLive is false once the lease has ended. Its record stays until its locks have gone.
	isLive bool
}

func (l lease) encode() []byte {
	return appendBool(codec.Writer{formatVersion}.Uint(l.renewals), l.isLive)
}

func (l *lease) read(r *codec.Reader) { *l = lease{renewals: r.Uint(), isLive: r.Byte() != 0} }

func decodeLease(value []byte) (l lease) {
	decode(value, l.read)
	return l
}

// A sender is one machine's NLM client: see sender.go. Its size is fixed, so that its
// count can be stored again when the metadata is full.
//
//	| count | ( id (4) | xid (4) | used (8) )... |
type sender struct {
	id, xid uint32
	used    time.Time
}

const senderSize = 16

type senders []sender

func (list senders) encode() []byte {
	if len(list) == 0 {
		return nil
	}
	w := codec.Writer{formatVersion}.Uint(uint64(len(list)))
	for _, s := range list {
		w = w.Word(uint64(s.id)<<32 | uint64(s.xid)).Word(uint64(s.used.UnixMicro()))
	}
	return w
}

func (list *senders) read(r *codec.Reader) {
	for range r.Count() {
		idAndXID, used := r.Word(), r.Word()
		*list = append(*list, sender{id: uint32(idAndXID >> 32), xid: uint32(idAndXID), used: time.UnixMicro(int64(used))})
	}
}

func decodeSenders(value []byte) (list senders) {
	decode(value, list.read)
	return list
}

func appendBool(w codec.Writer, v bool) codec.Writer {
	if v {
		return w.Byte(1)
	}
	return w.Byte(0)
}
