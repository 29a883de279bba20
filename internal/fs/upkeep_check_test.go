package fs

import "testing"

// Climbing from every directory to the top would take 10^11 steps here.
func TestLoopsAreFoundInLinearTime(t *testing.T) {
	const depth, loopTop, loopBottom = 500_000, 100, 103
	c := &Census{inodes: map[Ino]*tally{Root: {}}}
	for ino := Root + 1; ino < depth; ino++ {
		c.tally(ino).dir = ino - 1
	}
	c.tally(loopTop).dir = loopBottom
	c.findLoops()
	for ino, found := range c.inodes {
		if want := ino >= loopTop && ino <= loopBottom; found.inLoop != want {
			t.Fatalf("inode %d is in a loop: %v", ino, found.inLoop)
		}
	}
}
