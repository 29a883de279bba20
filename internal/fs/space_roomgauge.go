package fs

import (
	"sync"
	"sync/atomic"
)

// A roomGauge says when lingering files must give their room back early. That is when little
// is free, or when so much has lately gone that the rest may not last until their grace has passed.
type roomGauge struct {
	isShort    atomic.Bool
	isHalfFull atomic.Bool
	freeBytes  atomic.Int64

	mu           sync.Mutex
	bytes, files recentPeak
}

// Room is short once less than one part in lastShare is free.
const lastShare = 8

// A recentPeak is the most that has been free, and when. It is forgotten after two graces.
type recentPeak struct {
	free int64
	at   Time
}

func (g *roomGauge) note(u Usage, now Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	lacksBytes := g.bytes.note(u.FreeBytes, u.Bytes, now)
	lacksFiles := g.files.note(u.FreeFiles, u.Files, now)
	g.freeBytes.Store(u.FreeBytes)
	g.isShort.Store(lacksBytes || lacksFiles)
	g.isHalfFull.Store(u.FreeBytes < u.Bytes/2 || u.FreeFiles < u.Files/2)
}

func (p *recentPeak) note(free, total int64, now Time) (isShort bool) {
	if free >= p.free || now-p.at > 2*lingerGrace {
		*p = recentPeak{free, now}
	}
	return free < total/lastShare || free < p.free/2
}

// IsShortOfRoom reports whether lingering files go early, by what Usage last found.
func (f *FS) IsShortOfRoom() bool { return f.room.isShort.Load() }
