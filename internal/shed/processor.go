package shed

import (
	"fmt"
	"math"
	"os"
	"time"
)

const (
	// A share is averaged over withheldMemory, or over the time that it takes to want withheldTicks, if that is longer.
	// An idle front-end thus keeps its last figure for some seconds, and does not seem to have recovered.
	withheldMemory = time.Second
	withheldTicks  = 50

	// A look that begins lateLook late has found the process unable to run. Their share is averaged over lateLooks.
	lateLook  = 5 * time.Millisecond
	lateLooks = 24
)

// A processor finds what share of the time that the front-end wants is withheld from it.
// The kernel counts what a hypervisor takes. Anything else, such as a cgroup's quota or busy neighbours, makes timers late.
type processor struct {
	last         Ticks
	stolen, late float64
}

// Ticks are hundredths of a second, summed over a machine's processors since it started.
type Ticks struct {
	Used   int64
	Stolen int64 // for which they had work, and the hypervisor did not run them
}

// MachineTicks reads this machine's. They stay zero if the kernel does not say.
func MachineTicks() Ticks {
	stat, err := os.Open("/proc/stat")
	if err != nil {
		return Ticks{}
	}
	defer stat.Close()
	var firstLine [256]byte
	n, _ := stat.Read(firstLine[:]) // A failure leaves nothing to parse.
	return parseTicks(string(firstLine[:n]))
}

func parseTicks(stat string) Ticks {
	var user, nice, system, idle, awaitingIO, interrupts, softInterrupts, stolen int64
	if _, err := fmt.Sscanf(stat, "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &awaitingIO, &interrupts, &softInterrupts, &stolen); err != nil {
		return Ticks{}
	}
	return Ticks{Used: user + nice + system + interrupts + softInterrupts, Stolen: stolen}
}

func (p *processor) noteLook(lateness time.Duration) {
	var isLate float64
	if lateness >= lateLook {
		isLate = 1
	}
	p.late += (isLate - p.late) / lateLooks
}

func (p *processor) noteTicks(now Ticks, elapsed time.Duration) {
	used, stolen, isFirst := now.Used-p.last.Used, now.Stolen-p.last.Stolen, p.last == Ticks{}
	p.last = now
	if wanted := float64(used + stolen); !isFirst && used >= 0 && stolen >= 0 && wanted > 0 {
		share := float64(stolen) / wanted
		p.stolen = share + (p.stolen-share)*max(fade(elapsed, withheldMemory), math.Exp(-wanted/withheldTicks))
	}
}

func (p *processor) withheld() float64 { return max(p.stolen, p.late) }
