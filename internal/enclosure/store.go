package enclosure

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"

	"shoal/internal/fabric"
)

// A store is a drive's files: it formats them, recovers them after a crash, and
// takes checkpoints. It knows nothing of requests.
type store struct {
	dir     directory
	log     ring
	fast    fastArea
	bulk    area
	super   superblock // as last written
	doubted int        // the superblock copy to overwrite first
	backing backingGauge
	start   logStart
	// discontinuity says why the recovered drive could not vouch for its contents, if so.
	discontinuity error

	intruded    chan string // gets the name of a file that somebody else has written to
	wasIntruded atomic.Bool // before that, and for good
	unwatched   error       // why that might go unnoticed
}

// A logStart is how the log stands after its replay, and then after begin.
type logStart struct {
	head, epoch uint64
	// settledEpoch is the last epoch in which no wipe was unfinished.
	settledEpoch uint64
}

func newStore(dir directory, log *slog.Logger) *store {
	s := &store{dir: dir, intruded: make(chan string, 1)}
	s.backing.log = log
	judge := &sectorJudge{reference: &s.log.area, log: log}
	for _, a := range s.areas() {
		a.judge = judge
	}
	return s
}

var fileNames = []string{logName, fastName, bulkName, reserveName}

// checkNames refuses a directory that holds anything but a drive.
func checkNames(dir directory) error {
	files, err := dir.List()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if !slices.Contains(fileNames, name) && name != aliasName && name != consentName && name != "lost+found" {
			return refusal(fmt.Sprintf("holds %q, which is not Shoal's: name an empty directory for each drive", name))
		}
	}
	return err
}

// openStore recovers the drive in dir under a new incarnation. If there is no
// trace of a drive, it formats one of the given size.
//
// After a failure, the page cache may hold bytes that the disk does not, and is distrusted. So are the files.
// A copy opens only if it has the adopted name.
func openStore(dir directory, size int64, hasFailed bool, adopted uint64, log *slog.Logger) (*store, error) {
	if err := checkNames(dir); err != nil {
		return nil, err
	}
	s := newStore(dir, log)
	err := s.recover(hasFailed, adopted)
	if errors.Is(err, errUnusable) {
		s.close()
		if err := checkErasable(dir, err); err != nil {
			return nil, err
		}
		if files, _ := dir.List(); slices.ContainsFunc(fileNames, func(name string) bool { return files[name] != "" }) {
			log.Warn("drive has no label and starts blank; the cluster will rebuild it", "err", err)
		}
		s = newStore(dir, log)
		err = s.format(size)
	}
	if err == nil {
		err = s.begin()
	}
	if err != nil {
		s.close()
		return nil, err
	}
	if s.discontinuity != nil {
		log.Warn("drive cannot vouch for its contents; the cluster will verify all of them", "cause", s.discontinuity)
	}
	s.measureBacking()
	if s.unwatched != nil {
		log.Warn("other programs' writes to the drive's files may go unnoticed until the scrub", "err", s.unwatched)
	}
	return s, nil
}

// checkErasable returns an error if a drive that cannot be used still has a label or a
// superblock. What it lacks may only have been moved away, or still be on its way.
func checkErasable(dir directory, whyUnusable error) error {
	for _, name := range []string{logName, fastName, bulkName} {
		sealed, err := hasSeal(dir, name)
		if err != nil {
			return err
		}
		if sealed {
			return fmt.Errorf("%w. Nothing has been erased: put the files back, or empty the directory to make it a blank drive", whyUnusable)
		}
	}
	return nil
}

func hasSeal(dir directory, name string) (bool, error) {
	f, err := dir.Open(name, false)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer f.Close()
	sector := make([]byte, sectorSize)
	for _, place := range []struct {
		offset int64
		magic  string
	}{{0, labelMagic}, {superblockOffset(0), superblockMagic}, {superblockOffset(1), superblockMagic}} {
		if _, err := f.ReadAt(sector, place.offset); err == io.EOF {
			break
		} else if err != nil {
			return false, err
		}
		if intact, err := unseal(sector, place.magic); intact || err != nil {
			return intact, err
		}
	}
	return false, nil
}

func (s *store) areas() []*area { return []*area{&s.log.area, &s.fast.area, &s.bulk} }

func (s *store) openFile(a *area, name string, create bool) (err error) {
	a.name = name
	if a.file, err = s.dir.Open(name, create); errors.Is(err, fs.ErrNotExist) && !create {
		return fmt.Errorf("%w: there is no %s", errUnusable, name)
	} else if err != nil {
		return err
	}
	a.born, err = a.file.Born()
	return err
}

// watch must come before the first look at a's contents.
func (s *store) watch(a *area) {
	s.unwatched = cmp.Or(s.unwatched, a.file.Watch(func() {
		s.wasIntruded.Store(true)
		select {
		case s.intruded <- a.name:
		default:
		}
	}))
}

// areaSize returns the size that the superblock gives to a.
func (s *store) areaSize(a *area) int64 {
	if a == &s.log.area {
		return int64(s.super.ringSize)
	}
	return int64(s.super.size)
}

// openFiles reads the superblock and the labels, and writes nothing.
func (s *store) openFiles(hasFailed bool) error {
	for i, a := range s.areas() {
		if err := s.openFile(a, fileNames[i], false); err != nil {
			return err
		}
		s.watch(a)
		// A killed process may have left writes unsynced. None may be shown to
		// a reader, or replayed, while a power cut could still take it back.
		if err := a.file.Sync(); err != nil {
			return err
		}
		if hasFailed {
			if err := a.file.DropCache(); err != nil {
				return err
			}
		}
		if a == &s.log.area {
			if err := s.readSuperblock(); err != nil {
				return err
			}
		}
		if err := a.readLabel(s.super.media, s.areaSize(a)); err != nil {
			return err
		}
	}
	return nil
}

func (s *store) recover(hasFailed bool, adopted uint64) error {
	if err := s.openFiles(hasFailed); err != nil {
		return err
	}
	if err := s.checkOriginal(adopted); err != nil {
		return err
	}
	s.fast.useSpares(s.super.spares)
	if err := s.fast.checkFarSpares(); err != nil {
		return err
	}
	s.fast.spaceReserve.open(s.dir, s.log.size)
	touched := s.checkUntouched() // before the replay touches Fast
	if hasFailed {
		touched = errFailedWhileServing
	}
	files, err := s.dir.List()
	if err != nil {
		return err
	}
	_, maySkip := files[consentName]
	if err := s.replay(maySkip); errors.Is(err, errUnreadableRecord) && !maySkip {
		return fmt.Errorf("%w. Nothing has been given up; if it stays so, and the drive's contents are needed, "+
			"make an empty file %s in its directory to open it without that record", err, consentName)
	} else if err != nil {
		return err
	}
	s.discontinuity = cmp.Or(s.discontinuity, touched, s.checkLabels())
	return nil
}

func (s *store) readSuperblock() error {
	block := make([]byte, blockSize)
	for which := range 2 {
		if _, err := s.log.readAt(block, superblockOffset(which)); err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		var candidate superblock
		intact, err := candidate.decode(block)
		if err != nil {
			return err
		}
		if intact && candidate.sequence > s.super.sequence {
			s.super, s.doubted = candidate, 1-which
		}
	}
	if s.super.ringSize < minRingSize {
		return fmt.Errorf("%w: no superblock is intact", errUnusable)
	}
	return nil
}

// maxUnreadable bounds the times that a replay may pass a bad block. A log with more is a failed disk's.
const maxUnreadable = 64

// replay applies the log's intact prefix to Fast.
//
// A record that its parity cannot restore fails it, for as long as it takes: the blocks may read
// again, and the record's other copies may be gone. Only an operator sets maySkip. The replay then goes
// on at the next record that can be read, and the places that the lost one wrote may be old or torn. Nobody
// knows which those are, so the drive vouches for nothing, and the cluster verifies all that it holds.
//
// Every other record is applied. That Fast has a later one does not show that it has the earlier
// ones, since the power may have failed in the middle of a write-back.
func (s *store) replay(maySkip bool) error {
	s.fast.isReplaying = true
	defer func() { s.fast.isReplaying = false }()
	s.start.head, s.start.settledEpoch = s.super.tail, s.super.epoch
	return s.readLog(maySkip, func(r loggedRecord) error {
		if err := s.fast.apply(r.patches); err != nil {
			return err
		}
		s.start.head, s.super.epoch = r.end, r.epoch
		if s.fast.wipes.isEmpty() {
			s.start.settledEpoch = r.epoch
		}
		return nil
	})
}

type loggedRecord struct {
	patches    []fabric.Patch
	epoch, end uint64
}

// readLog calls visit with each record that a replay can read. The patches last only for that call.
func (s *store) readLog(maySkip bool, visit func(loggedRecord) error) error {
	scratch := getBuffer(maxRecordSize)
	defer scratch.release()
	s.log.incarnation = s.super.incarnation
	s.log.hasParity = s.super.parity != 0
	var unreadable int
	var searchUntil uint64 // the last position at which the record after a lost one may begin
	for position := s.super.tail; ; {
		record, err := s.log.load(position, scratch.bytes)
		switch {
		case errors.Is(err, errUnreadableRecord) && maySkip && unreadable < maxUnreadable:
			unreadable++
			s.discontinuity = err
			searchUntil = position + maxRecordSize
		case err != nil:
			return err
		}
		if len(record) == recordHeaderSize && searchUntil != 0 {
			// It has no patches, and may be a block of parity, so the search goes on.
			record, searchUntil = nil, position+2*blockSize
		}
		if record == nil && position < searchUntil {
			position += blockSize
			continue
		}
		if record == nil {
			return nil
		}
		searchUntil = 0
		patches, err := decodePatches(record[recordHeaderSize:], s.super.size)
		if err != nil {
			return fmt.Errorf("%w: %w", errUnusable, err)
		}
		position = s.log.next(position, record)
		if err := visit(loggedRecord{patches, epochOf(record), position}); err != nil {
			return err
		}
	}
}

// format makes blank files. They become a drive with their first superblock, and get their
// labels only after that. So a crash leaves either a drive, or files that may be formatted again.
func (s *store) format(size int64) error {
	for _, name := range fileNames {
		if err := s.dir.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	// An old superblock must not come back to vouch for the new, empty files.
	if err := s.dir.Sync(); err != nil {
		return err
	}
	s.super = superblock{media: randomID(), size: uint64(size), ringSize: uint64(ringSizeFor(size))}
	for i, a := range s.areas() {
		if err := s.openFile(a, fileNames[i], true); err != nil {
			return err
		}
		a.size = s.areaSize(a)
		if err := a.file.Truncate(dataStart + a.size); err != nil {
			return err
		}
		s.watch(a)
	}
	// A commit into blocks that were already written syncs no metadata.
	blank := getBuffer(maxRecordSize)
	defer blank.release()
	clear(blank.bytes)
	for offset, end := int64(0), dataStart+s.log.size; offset < end; offset += maxRecordSize {
		if err := s.log.file.WriteDirect(blank.bytes[:min(maxRecordSize, end-offset)], offset); err != nil {
			return err
		}
	}
	s.fast.useSpares(spareTable{})
	s.fast.spaceReserve.open(s.dir, s.log.size)
	for _, a := range s.areas() {
		if err := a.file.Sync(); err != nil {
			return err
		}
	}
	if err := s.dir.Sync(); err != nil {
		return err
	}
	s.super.sequence = 1
	s.super.incarnation = randomID()
	s.doubted = 1
	return s.writeSuperblock(s.super.encode(), 0)
}

// begin starts a new incarnation, whose log has nothing but the wipes that are unfinished.
func (s *store) begin() error {
	if s.discontinuity != nil {
		if err := s.disown(); err != nil {
			return err
		}
	}
	for _, a := range s.areas() {
		if err := a.relabel(func(l *label) { l.media, l.stopped = s.super.media, 0 }); err != nil {
			return err
		}
	}
	s.fast.setRoomAside()
	if err := s.dir.Sync(); err != nil {
		return err
	}
	s.log.incarnation = randomID()
	s.super.incarnation = s.log.incarnation
	s.super.parity = 1
	tail, epoch, err := s.carryWipesOver()
	if err != nil {
		return err
	}
	if err := s.checkpoint(tail, epoch); err != nil {
		return err
	}
	// The operator's consent was for the log that has just ended.
	if err := s.dir.Remove(consentName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if s.discontinuity == nil {
		return nil
	}
	// The cluster is about to verify the drive, and must see what the disk has kept of the replay.
	return s.fast.file.DropCache()
}

// checkpoint frees the log before tail, whose records have all been applied.
// The copies are written in turn, so that a crash can tear only one.
func (s *store) checkpoint(tail, epoch uint64) error {
	spares := s.fast.spared.table.Load() // before the sync, which must cover their contents
	if err := s.syncFast(); err != nil {
		return err
	}
	s.super.spares = *spares
	s.super.sequence++
	s.super.tail, s.super.epoch = tail, epoch
	encoded := s.super.encode()
	for _, which := range [...]int{s.doubted, 1 - s.doubted} {
		if err := s.writeSuperblock(encoded, which); err != nil {
			return err
		}
	}
	s.fast.recordedSpares.Store(spares)
	return nil
}

func (s *store) writeSuperblock(encoded []byte, which int) error {
	s.log.syncing.Lock()
	defer s.log.syncing.Unlock()
	if err := s.log.writeAt(encoded, superblockOffset(which)); err != nil {
		return err
	}
	return s.log.sync()
}

// inspect checks that the files are still the ones that were opened, and looks
// after their space.
func (s *store) inspect() error {
	for _, a := range s.areas() {
		if err := a.patrol(); err != nil {
			return err
		}
	}
	s.fast.setRoomAside()
	s.measureBacking()
	return nil
}

func (s *store) close() {
	for _, a := range s.areas() {
		if a.file != nil {
			a.file.Close()
		}
	}
	s.fast.spaceReserve.close()
}
