package usage

import (
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

// A machine reads the counters of the cores that this process may use, the disks and the network.
// A reading that fails counts as no gain.
type machine struct {
	proc  procfs.FS
	block blockdevice.FS
	cores unix.CPUSet

	// The last readings. Those of disks and interfaces are by device.
	cpu, disks, received, sent map[string]float64
}

func openMachine() (m *machine, err error) {
	m = new(machine)
	if m.proc, err = procfs.NewDefaultFS(); err != nil {
		return nil, err
	}
	if m.block, err = blockdevice.NewDefaultFS(); err != nil {
		return nil, err
	}
	if err := unix.SchedGetaffinity(0, &m.cores); err != nil {
		return nil, err
	}
	m.gains()
	return m, nil
}

// gains returns what the counters have gained since the last call.
func (m *machine) gains() map[string]float64 {
	gains := make(map[string]float64)
	if stat, err := m.proc.Stat(); err == nil {
		cpu := make(map[string]float64)
		for number, core := range stat.CPU {
			if m.cores.IsSet(int(number)) {
				cpu[Busy] += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ
				cpu[DiskWait] += core.Iowait
				cpu[Idle] += core.Idle
				cpu[Withheld] += core.Steal
			}
		}
		gains, m.cpu = rises(m.cpu, cpu), cpu
	}
	if devices, err := m.block.ProcDiskstats(); err == nil {
		disks := make(map[string]float64)
		for _, disk := range devices {
			disks[disk.DeviceName] = float64(disk.IOsTotalTicks) / 1000
		}
		gains[DiskBusy], m.disks = greatestRise(m.disks, disks), disks
	}
	if devices, err := m.proc.NetDev(); err == nil {
		received, sent := make(map[string]float64), make(map[string]float64)
		for name, device := range devices {
			received[name], sent[name] = float64(device.RxBytes), float64(device.TxBytes)
		}
		gains[Received], m.received = greatestRise(m.received, received), received
		gains[Sent], m.sent = greatestRise(m.sent, sent), sent
	}
	return gains
}

// greatestRise stands for all devices of a kind. Their sum would count a byte
// once for each layer that it passes: a partition and its disk, or a tunnel and its link.
func greatestRise(before, now map[string]float64) (greatest float64) {
	for _, rise := range rises(before, now) {
		greatest = max(greatest, rise)
	}
	return greatest
}

// processes are those of one node that have not ended, each with its last reading.
type processes map[procfs.Proc]procfs.ProcStat

func openProcesses(fs procfs.FS, pids []int) processes {
	running := make(processes)
	for _, pid := range pids {
		if process, err := fs.Proc(pid); err == nil {
			running[process], _ = process.Stat() // If it has just ended, the next reading says so.
		}
	}
	return running
}

// gains returns what the counters have gained in the time since the last call.
func (p processes) gains(elapsed time.Duration) map[string]float64 {
	const ticksPerSecond = 100
	gains := map[string]float64{User: 0, Kernel: 0, Stopped: 0, Ended: 0}
	for process, before := range p {
		now, err := process.Stat()
		if err != nil || now.State == "Z" || now.Starttime != before.Starttime {
			gains[Ended]++
			delete(p, process)
			continue
		}
		gains[User] += float64(now.UTime-before.UTime) / ticksPerSecond
		gains[Kernel] += float64(now.STime-before.STime) / ticksPerSecond
		if now.State == "T" {
			gains[Stopped] = elapsed.Seconds()
		}
		p[process] = now
	}
	return gains
}
