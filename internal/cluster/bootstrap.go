package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"shoal/internal/codec"
	"shoal/internal/fabric"
	"shoal/internal/pace"
)

// Reasons why a cluster cannot be found that waiting will not cure.
var (
	ErrNotFormatted  = errors.New("these enclosures hold no cluster: format them first")
	ErrFormatVersion = errors.New("this build of Shoal cannot read the cluster")
	errTwoClusters   = errors.New("the seeds lead to different clusters: take out those that have moved")
	errNoSeeds       = errors.New("no server's address was given")
)

// A bootstrapRecord, on every drive, leads from any one server to all the witnesses.
// It is only a hint, and may be out of date. A list of the features that have been enabled
// follows it, for a recovery that has only older maps. Earlier builds neither read nor write that.
//
//	0     4        8         9
//	| crc | length | version | cluster (8) | for each enclosure: count, servers' addresses, origin |
//	| crc | length | cluster (8) | the name of each feature |
type bootstrapRecord struct {
	cluster    uint64
	enclosures []Enclosure
}

const bootstrapPrefix = 8

func (m *Map) bootstrapRecord() fabric.Patch {
	w := make(codec.Writer, bootstrapPrefix).Byte(formatVersion).Word(m.ID)
	for _, e := range m.Enclosures {
		w = w.Uint(uint64(len(e.Servers)))
		for _, address := range e.Servers {
			w = w.String(address)
		}
		w = w.String(e.Origin)
	}
	features := make(codec.Writer, bootstrapPrefix).Word(m.ID)
	for _, f := range m.Features {
		features = features.String(string(f))
	}
	return fabric.Patch{Offset: bootstrapOffset, Data: slices.Concat(withPrefix(w), withPrefix(features))}
}

// withPrefix fills in the checksum and the length for which b begins with room.
func withPrefix(b []byte) []byte {
	le.PutUint32(b[4:], uint32(len(b)-bootstrapPrefix))
	le.PutUint32(b[0:], checksum(b[4:]))
	return b
}

func isIntact(b []byte) bool { return len(b) > bootstrapPrefix && le.Uint32(b) == checksum(b[4:]) }

func decodeBootstrapRecord(b []byte) (s bootstrapRecord, err error) {
	if !isIntact(b) {
		return s, ErrNotFormatted
	}
	r := codec.NewReader(b[bootstrapPrefix:])
	if version := r.Byte(); version != formatVersion {
		return s, fmt.Errorf("%w: its format is %d, and this build reads %d; run the release that made it", ErrFormatVersion, version, formatVersion)
	}
	s.cluster = r.Word()
	for r.More() && len(s.enclosures) < MaxEnclosures {
		var e Enclosure
		for n := r.Uint(); n > 0 && r.More(); n-- {
			e.Servers = append(e.Servers, string(r.Bytes()))
		}
		e.Origin = string(r.Bytes())
		s.enclosures = append(s.enclosures, e)
	}
	return s, r.Err()
}

// readPrefixed returns what withPrefix made, unchecked.
func (p port) readPrefixed(offset int64) ([]byte, error) {
	b, err := p.read(offset, bootstrapPrefix)
	if err != nil {
		return nil, err
	}
	return p.read(offset, bootstrapPrefix+int(min(le.Uint32(b[4:]), maxBootstrapRecord)))
}

func (p port) readBootstrapRecord() (bootstrapRecord, error) {
	b, err := p.readPrefixed(bootstrapOffset)
	if err != nil {
		return bootstrapRecord{}, err
	}
	return decodeBootstrapRecord(b)
}

// readFeatures returns the list that follows the bootstrap record, if there is one.
func (p port) readFeatures() (features []Feature, _ error) {
	post, err := p.readPrefixed(bootstrapOffset)
	if err != nil {
		return nil, err
	}
	list, err := p.readPrefixed(bootstrapOffset + int64(len(post)))
	if err != nil || !isIntact(list) {
		return nil, err
	}
	r := codec.NewReader(list[bootstrapPrefix:])
	if r.Word() != p.cluster {
		return nil, nil
	}
	for r.More() {
		features = append(features, Feature(r.Bytes()))
	}
	return features, r.Err()
}

// workingSlots lists the drives of a report that are not lost.
func workingSlots(r fabric.Report) (slots []uint8) {
	for slot, d := range r.Drives {
		if !d.Lost {
			slots = append(slots, uint8(slot))
		}
	}
	return slots
}

// readBootstrapRecords returns the longest bootstrap record on the drives behind a seed. It
// passes over those that were brought from other enclosures, for they might lead
// to another cluster.
func readBootstrapRecords(ctx context.Context, l *links, seed string) (best bootstrapRecord, err error) {
	link := l.to([]string{seed})
	report, err := link.Probe()
	if err != nil {
		return best, err
	}
	posts, err := gather(ctx, workingSlots(report), func(slot uint8) (bootstrapRecord, error) {
		post, err := port{link: link, slot: slot}.readBootstrapRecord()
		if err == nil {
			err = post.checkHome(l, seed, report.Drives[slot])
		}
		return post, err
	}, nil)
	if len(posts) == 0 {
		if slices.ContainsFunc(report.Drives, fabric.DriveReport.IsCopy) {
			return best, fabric.ErrCopied
		}
		return best, cmp.Or(err, fabric.ErrDriveLost)
	}
	for _, slot := range slices.Sorted(maps.Keys(posts)) {
		if len(posts[slot].enclosures) > len(best.enclosures) {
			best = posts[slot]
		}
	}
	return best, nil
}

// checkHome makes sure that the drive which bears the bootstrap record, and was found
// behind seed, is in the enclosure that owns it.
func (s bootstrapRecord) checkHome(l *links, seed string, drive fabric.DriveReport) error {
	if drive.Owner == 0 { // A format has died just after it took effect.
		return nil
	}
	home := s.serversOf(drive.Owner)
	if slices.Contains(home, seed) {
		return nil
	}
	// The seed may be another name for one of those servers.
	report, err := l.to(home).Probe()
	if err == nil && slices.ContainsFunc(report.Drives, func(d fabric.DriveReport) bool { return d.Incarnation == drive.Incarnation }) {
		return nil
	}
	return misplacedError{s.cluster, home}
}

// A misplacedError says that a seed's drives are of a cluster that expects them behind other servers.
type misplacedError struct {
	cluster uint64
	home    []string
}

func (e misplacedError) Error() string {
	return "its drives are misplaced: they belong to the enclosure at " + linkKey(e.home)
}

// serversOf returns the servers of the enclosure in which an owner's place is.
func (s bootstrapRecord) serversOf(owner uint64) []string {
	for slot := range math.MaxUint8 + 1 {
		for _, e := range s.enclosures {
			if ownerAt(s.cluster, e, uint8(slot)) == owner {
				return e.Servers
			}
		}
	}
	return nil
}

// Misconfigured reports whether this program can never use the cluster that it has
// found, because it has the wrong key or is the wrong build.
func Misconfigured(err error) bool {
	return errors.Is(err, ErrFormatVersion) || errors.Is(err, fabric.ErrWrongKey) || errors.Is(err, fabric.ErrVersion)
}

// incurable reports whether waiting cannot help with a failure to find the cluster.
func incurable(err error) bool {
	return Misconfigured(err) || errors.Is(err, errNoSeeds) || errors.Is(err, errTwoClusters) || errors.Is(err, ErrNotFormatted)
}

// strangers returns the addresses that are of none of the cluster's servers, past or present.
func (s bootstrapRecord) strangers(addresses []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		return slices.ContainsFunc(s.enclosures, func(e Enclosure) bool { return e.wasAt(address) })
	})
}

// lacks returns those of the enclosures that the bootstrap record does not lead to.
func (s bootstrapRecord) lacks(enclosures []Enclosure) []Enclosure {
	return slices.DeleteFunc(slices.Clone(enclosures), func(e Enclosure) bool {
		return slices.ContainsFunc(s.enclosures, func(known Enclosure) bool { return slices.Equal(known.Servers, e.Servers) })
	})
}

// secondOpinion is how long the other seeds are waited for, once one has shown a bootstrap record that knows them.
const secondOpinion = 200 * time.Millisecond

// askSeeds returns all that the seeds' bootstrap records say of the given cluster, since any of them may be out of date.
// For cluster 0 the seeds must agree: a seed's machine may have gone to another cluster that has the same key.
// It also returns the seeds that may be of another cluster, for all that they have shown.
// Its failure is incurable only if every seed's is.
func askSeeds(ctx context.Context, f fabric.Fabric, addresses []string, cluster uint64) (found bootstrapRecord, unheard []string, _ error) {
	seeds := newLinks(f)
	defer seeds.close()
	type answer struct {
		post bootstrapRecord
		err  error
	}
	asking, stop := context.WithCancel(ctx)
	defer stop()
	answers, _ := gather(asking, addresses, func(address string) (answer, error) {
		post, err := readBootstrapRecords(asking, seeds, address)
		if err == nil && cluster != 0 && post.cluster != cluster {
			err = errors.New("it leads to another cluster")
		}
		if err == nil && (cluster != 0 || len(post.strangers(addresses)) == 0) {
			time.AfterFunc(secondOpinion, stop)
		}
		return answer{post, err}, nil
	}, nil)

	var foundAt string
	failure := context.Cause(ctx)
	for _, address := range addresses {
		switch a, ok := answers[address]; {
		case !ok:
		case a.err != nil:
			if failure == nil || incurable(failure) {
				failure = fmt.Errorf("server %s: %w", address, a.err)
			}
		case foundAt == "":
			found, foundAt = a.post, address
		case a.post.cluster != found.cluster:
			return bootstrapRecord{}, nil, fmt.Errorf("%w: compare %s and %s", errTwoClusters, foundAt, address)
		default:
			found.enclosures = slices.Concat(found.enclosures, found.lacks(a.post.enclosures))
		}
	}
	if foundAt == "" {
		return bootstrapRecord{}, nil, cmp.Or(failure, fabric.ErrUnreachable)
	}
	for _, address := range addresses {
		a, ok := answers[address]
		var misplaced misplacedError
		isOwn := errors.As(a.err, &misplaced) && misplaced.cluster == found.cluster
		if !ok || (a.err != nil && !isOwn && !errors.Is(a.err, ErrNotFormatted)) {
			unheard = append(unheard, address)
		}
	}
	return found, unheard, nil
}

// A record is the header of a drive that is, or once was, a witness.
type record struct {
	port
	header
	incarnation uint64 // the drive's, which tells it from others by whatever address it is reached
}

// findRecords reads the header of every drive in reach, and returns those that
// are not blank, the top one first.
func findRecords(ctx context.Context, l *links, post bootstrapRecord) []record {
	found, _ := gather(ctx, enclosureIDs(post.enclosures), func(e EnclosureID) (records []record, _ error) {
		link := l.to(post.enclosures[e].Servers)
		report, err := link.Probe()
		// A misplaced drive's map is as good a start as any, and lets status name it.
		portAt := func(slot uint8) port { return port{link, post.cluster, slot, report.Drives[slot].Owner} }
		headers, _ := gather(ctx, workingSlots(report), func(slot uint8) (header, error) {
			return portAt(slot).readHeader()
		}, nil)
		for _, slot := range slices.Sorted(maps.Keys(headers)) {
			raw := headers[slot].raw
			if h := portAt(slot).decodeRecord(raw[:]); !h.blank {
				records = append(records, record{portAt(slot), h, report.Drives[slot].Incarnation})
			}
		}
		return records, err
	}, nil)
	var all []record
	for _, e := range slices.Sorted(maps.Keys(found)) {
		all = append(all, found[e]...)
	}
	return topFirst(all)
}

func topFirst(records []record) []record {
	slices.SortStableFunc(records, func(a, b record) int { return b.compare(a.header) })
	return records
}

func enclosureIDs(enclosures []Enclosure) (ids []EnclosureID) {
	for id, e := range enclosures {
		if len(e.Servers) > 0 {
			ids = append(ids, EnclosureID(id))
		}
	}
	return ids
}

// latestReadable returns the first of the records' maps that can be read.
func latestReadable(records []record) (*Map, error) {
	for _, r := range records {
		m, err := r.readMap(r.header)
		if errors.Is(err, errContended) { // the witness has moved on, which is better still
			if r.header, err = r.readHeader(); err == nil {
				m, err = r.readMap(r.header)
			}
		}
		if err == nil || errors.Is(err, ErrFormatVersion) {
			return m, err
		}
	}
	return nil, fmt.Errorf("%w: no copy of the map can be read", ErrNoQuorum)
}

// locate finds the cluster's records, starting from the seeds.
func locate(ctx context.Context, l *links, seeds []string) ([]record, error) {
	if len(seeds) == 0 {
		return nil, errNoSeeds
	}
	post, unheard, err := askSeeds(ctx, l.fabric, seeds, 0)
	if err != nil {
		return nil, err
	}
	// The maps may lead on to enclosures that the bootstrap records lack, and those to later maps.
	var records []record
	for further := post.enclosures; len(further) > 0; {
		records = topFirst(append(records, findRecords(ctx, l, bootstrapRecord{post.cluster, further})...))
		m, err := latestReadable(records)
		if err != nil {
			return nil, err
		}
		unheard = bootstrapRecord{m.ID, m.Enclosures}.strangers(unheard)
		further = post.lacks(m.Enclosures)
		post.enclosures = slices.Concat(post.enclosures, further)
	}
	// The seeds of the right cluster may be down just when one that has moved answers.
	if strangers := post.strangers(unheard); len(strangers) > 0 {
		return nil, fmt.Errorf("seed %s does not answer, and the cluster that other seeds lead to has had no such server, "+
			"so they may be of different clusters: take the wrong ones off the seeds", strangers[0])
	}
	return records, nil
}

// locateAgain is locate for a process that has been in a cluster, and must not stray into another.
func locateAgain(ctx context.Context, l *links, seeds []string, former *Map) ([]record, error) {
	post, _, err := askSeeds(ctx, l.fabric, seeds, former.ID)
	if err == nil {
		return findRecords(ctx, l, post), nil
	}
	if records := findRecords(ctx, l, bootstrapRecord{former.ID, former.Enclosures}); len(records) > 0 {
		return records, nil
	}
	return nil, err
}

// discover returns the latest map that a drive in reach has accepted, chosen or
// not. It tries until ctx ends.
func discover(ctx context.Context, l *links, random *rng, seeds []string, former *Map) (m *Map, failure error) {
	for attempt := 0; ; attempt++ {
		var records []record
		var err error
		if former == nil {
			records, err = locate(ctx, l, seeds)
		} else {
			records, err = locateAgain(ctx, l, seeds, former)
		}
		if err == nil {
			m, err = latestReadable(records)
		}
		if err == nil || incurable(err) {
			return m, err
		}
		if failure == nil || ctx.Err() == nil {
			failure = err
		}
		if cause := pace.Sleep(ctx, random.backoff(attempt)); cause != nil {
			return nil, fmt.Errorf("%w: %w", cause, failure)
		}
	}
}
