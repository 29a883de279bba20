package admit

// The constants of this package suit a front-end whose requests may hold BaseMemory.
// With more or less than that, its bounds are in proportion.
const BaseMemory = 512 << 20

func scaled(bound int, memory int64) int { return int(float64(bound) * float64(memory) / BaseMemory) }

// UseMemory sizes the gate for a front-end whose requests may hold so many bytes.
func (g *Gate) UseMemory(bytes int64) {
	g.Mu.Lock()
	defer g.Mu.Unlock()
	g.most = scaled(MaxTurns, bytes)
}

// UseMemory does the same for blocks. It must come before the first Get.
func (p *Blocks) UseMemory(bytes int64) { p.mostLarge = scaled(maxLarge, bytes) }
