package lock

import (
	"sync"
	"time"

	"shoal/internal/keyspace"
)

// Locks count against no quota, so each address gets a bounded share of the metadata.
//
// A stored count for each address would be one more record in every transaction. Instead a
// front-end notes by how much an address's holdings have grown through it. Clients that release
// their locks never get far. For one that does, it takes a census of all the holdings.
const (
	// MaxBytesPerAddress is about 80,000 locks of one range each.
	MaxBytesPerAddress = 8 << 20
	// A census is due once an address has grown by one part in censusOneIn of that.
	censusOneIn = 8
	// Censuses are this far apart at least, and take no more than one part in censusOneIn of the time.
	censusRest = time.Second
	// maxGrowing bounds the addresses that are noted between two censuses.
	maxGrowing = 1 << 16
)

type shares struct {
	limit  int        // MaxBytesPerAddress, unless a test has changed it
	taking sync.Mutex // is held during a census

	mu         sync.Mutex
	grown      map[string]int  // bytes, by address, since the last census
	over       map[string]bool // the addresses that it found at their limit
	nextCensus time.Time
}

func (h *holding) size() int {
	if len(h.ranges) == 0 {
		return 0
	}
	return holdingKeySize + len(h.encode())
}

func (s *shares) note(address string, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.grown[address] += bytes
	if s.grown[address] <= 0 {
		delete(s.grown, address)
	}
}

// hasUsedItsShare reports whether an address must be refused more locks.
func (m *Manager) hasUsedItsShare(address string) bool {
	s := &m.shares
	if s.wantsCensus(address) && s.taking.TryLock() {
		m.takeCensus()
		s.taking.Unlock()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.over[address]
}

func (s *shares) wantsCensus(address string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	isInDoubt := s.over[address] || s.grown[address] >= s.limit/censusOneIn || len(s.grown) >= maxGrowing
	return isInDoubt && time.Now().After(s.nextCensus)
}

func (m *Manager) takeCensus() {
	s := &m.shares
	began := time.Now()
	held, over := map[string]int{}, map[string]bool{}
	// It is the session's, so that a client cannot call it off by hanging up.
	err := m.scanHoldings(m.session.Context(), []byte{keyspace.Locks, fileRecord}, func(h *holding) bool {
		held[h.Address] += h.size()
		if held[h.Address] >= s.limit {
			over[h.Address] = true
		}
		return true
	})

	s.mu.Lock()
	defer s.mu.Unlock()
	s.nextCensus = time.Now().Add(max(censusRest, censusOneIn*time.Since(began)))
	if err == nil {
		s.over = over
		clear(s.grown)
	}
}
