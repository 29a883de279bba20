package cluster

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"shoal/internal/fabric"
	"shoal/internal/pace"
)

// ErrFormatted means that a drive that should be blank belongs to a cluster.
var ErrFormatted = errors.New("already holds a cluster")

// FormatOptions describe a new cluster.
type FormatOptions struct {
	Enclosures [][]string // the servers of each
	// BufferSize is raw bytes per enclosure; 0 means 256 MiB. It takes at most
	// a third of each drive.
	BufferSize int64
	// MetadataShare is the part of each drive that holds cells; 0 means 1/6.
	MetadataShare float64
	// Seed, if not 0, fixes the cluster's ID and Secret. It is for tests.
	Seed uint64
	// Without are features to leave off, as after an upgrade. It is for tests.
	// To leave off one of the floor makes a cluster as early builds did, which no front-end can join yet.
	Without []Feature
	// Tolerance, if not nil, is called in place of Map.Tolerance, and must give the
	// same answers. It is for tests, which format thousands of clusters of one shape.
	Tolerance func(*Map) int
}

const (
	defaultBufferSize    = 256 << 20
	defaultMetadataShare = 1.0 / 6
	maxMetadataShare     = 0.5
)

// PreviewFormat returns a map like the one that Format would write.
func PreviewFormat(ctx context.Context, f fabric.Fabric, o FormatOptions) (*Map, error) {
	l := newLinks(f)
	defer l.close()
	return planFormat(ctx, l, o)
}

func planFormat(ctx context.Context, l *links, o FormatOptions) (*Map, error) {
	if n := len(o.Enclosures); n < Copies || n > MaxEnclosures {
		return nil, fmt.Errorf("a cluster needs %d to %d enclosures, and %d were given", Copies, MaxEnclosures, n)
	}
	if o.MetadataShare < 0 || o.MetadataShare > maxMetadataShare {
		return nil, fmt.Errorf("the metadata share must be at most %v, not %v", maxMetadataShare, o.MetadataShare)
	}
	var reports []fabric.Report
	for _, servers := range o.Enclosures {
		report, err := awaitReport(ctx, l.to(servers))
		if err == nil {
			err = compareServers(l, servers, func(link fabric.Link) (fabric.Report, error) { return awaitReport(ctx, link) })
		}
		if err == nil {
			err = checkServersDiffer(l, servers)
		}
		if err == nil {
			err = checkBlank(l.to(servers), report, workingSlots(report), 0)
		}
		if err != nil {
			return nil, fmt.Errorf("enclosure at %s: %w", linkKey(servers), err)
		}
		reports = append(reports, report)
	}
	return firstMap(o, reports)
}

// Format writes the first map to blank enclosures. It waits for all their servers
// to answer until ctx ends.
func Format(ctx context.Context, f fabric.Fabric, o FormatOptions) error {
	l := newLinks(f)
	defer l.close()
	m, err := planFormat(ctx, l, o)
	if err != nil {
		return err
	}
	turn, err := takeTurn(l, m)
	if err != nil {
		return err
	}
	// Bootstrap records come last: until they give the drives their owners, a format that
	// was cut short can be run again.
	if _, err := gather(ctx, m.Witnesses, func(id DriveID) (any, error) {
		p := l.port(m, id)
		p.owner = 0
		return nil, p.install(m, func(header) error { return cmp.Or(p.checkUnformatted(), turn.check()) })
	}, nil); err != nil {
		return fmt.Errorf("write the first map: %w", err)
	}
	if err := turn.swap(m.bootstrapRecord().Data); err != nil {
		return err
	}
	if _, err := gather(ctx, m.upDrives(), func(id DriveID) (any, error) {
		return nil, l.port(m, id).write(m.bootstrapRecord())
	}, nil); err != nil {
		return fmt.Errorf("write the bootstrap records: %w", err)
	}
	return nil
}

var errOvertaken = errors.New("another format of these drives has begun since this one")

// A formatTurn is the right to format some drives. A format that seems to have died may only be paused,
// and two may be started at once. So each puts a random token where one drive's bootstrap record will be,
// over that of any earlier format. It replaces a witness's header only if it still has the turn after
// it has read that. It takes effect with the swap of its token for the bootstrap record, after which nobody can take the turn.
type formatTurn struct {
	port
	token []byte
}

func takeTurn(l *links, m *Map) (*formatTurn, error) {
	// Rivals choose the same drive, in whatever order they were given the enclosures.
	first := slices.MinFunc(m.upDrives(), func(a, b DriveID) int { return cmp.Compare(m.Drives[a].Media, m.Drives[b].Media) })
	t := &formatTurn{port: l.port(m, first)}
	t.owner = 0
	var err error
	if t.token, err = t.read(bootstrapOffset, bootstrapPrefix); err != nil {
		return nil, err
	}
	if err := t.checkUnformatted(); err != nil {
		return nil, fmt.Errorf("%s: %w", m.DriveName(first), err)
	}
	token := make([]byte, bootstrapPrefix)
	cryptorand.Read(token)
	return t, t.swap(token)
}

// swap replaces the token by next, which begins with the next token.
func (t *formatTurn) swap(next []byte) error {
	found := make([]byte, bootstrapPrefix)
	err := t.do(fabric.Op{
		Verb:    fabric.CAS,
		Compare: fabric.Patch{Offset: bootstrapOffset, Data: t.token},
		Patches: []fabric.Patch{{Offset: bootstrapOffset, Data: next}},
		Offset:  bootstrapOffset,
		Into:    found,
	})
	t.token = next[:bootstrapPrefix]
	if !errors.Is(err, fabric.ErrMismatch) {
		return err
	}
	if bytes.Equal(found, t.token) { // The swap was sent twice.
		return nil
	}
	return errOvertaken
}

func (t *formatTurn) check() error {
	found, err := t.read(bootstrapOffset, bootstrapPrefix)
	if err == nil && !bytes.Equal(found, t.token) {
		return errOvertaken
	}
	return err
}

// checkUnformatted returns ErrFormatted if the drive has a bootstrap record.
func (p port) checkUnformatted() error {
	_, err := p.readBootstrapRecord()
	switch {
	case err == nil || errors.Is(err, ErrFormatVersion):
		return ErrFormatted
	case errors.Is(err, ErrNotFormatted):
		return nil
	}
	return err
}

// awaitReport probes an enclosure until it answers.
func awaitReport(ctx context.Context, link fabric.Link) (fabric.Report, error) {
	for {
		report, err := link.Probe()
		if err == nil || incurable(err) || pace.Sleep(ctx, retryPause) != nil {
			return report, err
		}
	}
}

// checkBlank makes sure that no cluster has used the drives in the given slots,
// and that they will accept the given epoch.
func checkBlank(link fabric.Link, report fabric.Report, slots []uint8, epoch uint64) error {
	for _, slot := range slots {
		err := port{link: link, slot: slot}.checkUnformatted()
		if errors.Is(err, ErrFormatted) || report.Drives[slot].Epoch > epoch {
			return fmt.Errorf("drive %d %w: empty it to use it afresh", slot, ErrFormatted)
		}
		if err != nil {
			return fmt.Errorf("drive %d: %w", slot, err)
		}
	}
	return nil
}

// firstMap lays out a cluster on the drives reported.
func firstMap(o FormatOptions, reports []fabric.Report) (*Map, error) {
	var drives, smallest int64
	for e, report := range reports {
		if len(report.Drives) == 0 || len(workingSlots(report)) < len(report.Drives) {
			return nil, fmt.Errorf("enclosure at %s has a failed drive, or none: replace it first", linkKey(o.Enclosures[e]))
		}
		for _, d := range report.Drives {
			drives, smallest = drives+1, min(cmp.Or(smallest, d.Size), d.Size)
		}
	}
	if drives < witnessCount {
		return nil, fmt.Errorf("a cluster needs at least %d drives, and these enclosures have %d", witnessCount, drives)
	}
	buffer := cmp.Or(o.BufferSize, defaultBufferSize) * int64(len(reports)) / drives
	features := slices.DeleteFunc(KnownFeatures(), func(f Feature) bool { return slices.Contains(o.Without, f) })
	blank := &Map{NextSession: 1, Features: features, Layout: newLayout(smallest, buffer, cmp.Or(o.MetadataShare, defaultMetadataShare)).withArenas(drives, smallest)}
	blank.Migrated = blank.checkFloorFeatures() == nil
	blank.SharesLaneKey = blank.Migrated

	var seed [32]byte
	if le.PutUint64(seed[:], o.Seed); o.Seed == 0 {
		cryptorand.Read(seed[:])
	}
	random := rand.NewChaCha8(seed)
	blank.ID = random.Uint64() | 1
	_, _ = random.Read(blank.Secret[:]) // never fails

	d := newDraft(blank, observations{})
	for e, report := range reports {
		if err := d.addDrives(o.Enclosures[e], report, workingSlots(report)); err != nil {
			return nil, err
		}
	}
	d.addGroups(nil)
	d.appointWitnesses()
	tolerance := o.Tolerance
	if tolerance == nil {
		tolerance = (*Map).Tolerance
	}
	for {
		// Nothing is stored yet, so any move that the policy wants is free now.
		for id, g := range project(d.Map).Groups {
			d.Groups[id].Members = g.Members
		}
		spreadFirsts(d.Map)
		if tolerance(d.Map) == d.CopyTolerance() {
			break
		}
		// Few or uneven enclosures leave successors few places to go, so more slabs must stay free.
		if d.Groups = d.Groups[:len(d.Groups)-1]; len(d.Groups) == 0 {
			return nil, errors.New("losing two drives could leave too few enclosures for three copies of the metadata: add drives")
		}
	}
	return d.Map, nil
}

// spreadFirsts reorders members until no drive is first in two groups more than
// another that could relieve it, directly or through a chain of groups.
func spreadFirsts(m *Map) {
	leads := make([][]int, len(m.Drives)) // the groups in which each drive is first
	for id, g := range m.Groups {
		leads[g.Members[0].Drive] = append(leads[g.Members[0].Drive], id)
	}
	// shed passes one of a drive's leads on, towards a drive with fewer than limit.
	var shed func(from DriveID, limit int, visited []bool) bool
	shed = func(from DriveID, limit int, visited []bool) bool {
		visited[from] = true
		for at, id := range leads[from] {
			members := m.Groups[id].Members
			for i, x := range members {
				if !visited[x.Drive] && (len(leads[x.Drive]) < limit || shed(x.Drive, limit, visited)) {
					members[0], members[i] = x, members[0]
					leads[from], leads[x.Drive] = slices.Delete(leads[from], at, at+1), append(leads[x.Drive], id)
					return true
				}
			}
		}
		return false
	}
	for moved := true; moved; {
		moved = false
		for id := range leads {
			moved = shed(DriveID(id), len(leads[id])-1, make([]bool, len(leads))) || moved
		}
	}
}

func (m *Map) upDrives() (ids []DriveID) {
	for id, d := range m.Drives {
		if d.State == Up {
			ids = append(ids, DriveID(id))
		}
	}
	return ids
}
