package stripe

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const filesInASegment = 46

// fillNearly fills segments until cleaning has no patience left.
func (f *frontEnd) fillNearly() (files []uint64) {
	for f.newMaintainer(f).patience(bulk) > 0 {
		files = append(files, f.createMany(filesInASegment, 128*kib)...)
		f.rig.letClose()
	}
	return files
}

// removeSlowly returns how many of the files had been moved by the time of their turn.
func (f *frontEnd) removeSlowly(files []uint64, pause time.Duration) (moved int) {
	var before [][]Piece
	for _, file := range files {
		before = append(before, f.model.pieces(file))
	}
	for i, file := range files {
		if !slices.Equal(before[i], f.model.pieces(file)) {
			moved++
		}
		f.remove(file)
		time.Sleep(pause)
	}
	return moved
}

func TestTheCleanerSparesACheckpointThatIsBeingDeleted(t *testing.T) {
	skipIfShort(t)
	scenario(t, tiny, func(r *rig) {
		f := r.join().tending()
		files := f.fillNearly()
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		if moved := f.removeSlowly(files, 8*time.Second/time.Duration(len(files))); moved > len(files)/50 {
			r.Errorf("%d of %d files were copied, and then deleted", moved, len(files))
		}
	})
}

func TestTheCleanerDoesNotWaitForSegmentsThatDwindleSlowly(t *testing.T) {
	skipIfShort(t)
	scenario(t, tiny, func(r *rig) {
		f := r.join().tending()
		files := f.fillNearly()
		var inTurn []uint64
		for i := range filesInASegment / 2 {
			for segment := range slices.Chunk(files, filesInASegment) {
				inTurn = append(inTurn, segment[i])
			}
		}
		// Each segment loses a file every two seconds.
		if moved := f.removeSlowly(inTurn, 2*time.Second*filesInASegment/time.Duration(len(files))); moved == 0 {
			r.Error("nothing was cleaned")
		}
	})
}
