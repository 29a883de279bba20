package admin

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/delay"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/replica"
)

// wholeCluster is 80 front-ends over 24 enclosures, with nothing wrong.
func wholeCluster() evidence {
	m := &cluster.Map{Epoch: 9}
	in := &cluster.Inspection{Map: m, Quorum: true, Now: time.Now()}
	for e := range 24 {
		m.Enclosures = append(m.Enclosures, cluster.Enclosure{Servers: []string{fmt.Sprintf("10.0.1.%d:9100", e), fmt.Sprintf("10.0.2.%d:9100", e)}})
		report := fabric.Report{Paths: []bool{true, true}}
		for slot := range uint8(3) {
			m.Drives = append(m.Drives, cluster.Drive{Enclosure: cluster.EnclosureID(e), Slot: slot, Incarnation: 1})
			report.Drives = append(report.Drives, fabric.DriveReport{Incarnation: 1})
		}
		in.Enclosures = append(in.Enclosures, cluster.EnclosureStatus{Report: report})
	}
	for e := range cluster.DriveID(7) { // the last enclosures hold nothing, as if rebuilt elsewhere
		m.Groups = append(m.Groups, cluster.Group{Members: []cluster.Member{{Drive: 3 * e}, {Drive: 3*e + 4}, {Drive: 3*e + 8}}})
		m.Witnesses, in.Witnesses = append(m.Witnesses, 3*e), append(in.Witnesses, cluster.WitnessStatus{Drive: 3 * e})
	}
	busy := load{read: 5e9, written: 1e9}
	busy.requests[3] = 18750
	for f := range 80 {
		in.Peers = append(in.Peers, cluster.Peer{SessionInfo: cluster.SessionInfo{Name: fmt.Sprint("fe", f)}, Serving: true, Note: busy.note()})
	}
	half := Space{Used: 3 << 50, Capacity: 6 << 50}
	return evidence{Inspection: in, contents: &contents{data: half, metadata: half, buffer: half}}
}

func silence(e *evidence, enclosure int, since time.Duration) {
	e.Enclosures[enclosure] = cluster.EnclosureStatus{Err: fabric.ErrUnreachable}
	for _, id := range e.Map.DrivesOf(cluster.EnclosureID(enclosure)) {
		e.Map.Drives[id].State, e.Map.Drives[id].Since = cluster.Silent, e.Now.Add(-since)
	}
}

func loseDrive(e *evidence) {
	e.Enclosures[22].Report.Drives[0].Lost, e.Map.Drives[66].State = true, cluster.Lost
}

func delayRequests(e *evidence, frontend int, waiting [delay.Places]int) {
	l := load{delays: delay.Report{Slow: 20, LongestSeconds: 6 + frontend, Waiting: waiting}}
	e.Peers[frontend].Note = l.note()
}

func schedule(r replica.Replica) func(*evidence) {
	return func(e *evidence) {
		r.Top, r.URL, r.Every = 7, "s3://vault/vision", 80*time.Minute
		p := fs.Project{Path: "/vision"}
		p.ID = 7
		e.contents.projects, e.contents.replicas = []fs.Project{p}, []replica.Replica{r}
	}
}

var faults = []struct {
	name    string
	inflict func(*evidence)
	verdict Severity
	codes   []Code
}{
	{"none", func(*evidence) {}, Healthy, nil},
	{"a tool has a session", func(e *evidence) { e.Peers[9].Tool, e.Peers[9].Serving = true, false }, Healthy, nil},
	{"a copy is on time", schedule(replica.Replica{Newest: time.Now().Add(-time.Hour)}), Healthy, nil},
	{"a copy has failed", schedule(replica.Replica{Newest: time.Now(), Failure: "no room"}), Healthy, []Code{ReplicaFailing}},
	{"a copy is late", schedule(replica.Replica{Newest: time.Now().Add(-3 * time.Hour), Failure: "no room"}), Healthy, []Code{ReplicaBehind}},
	{"a front-end is dead", func(e *evidence) { e.Peers[3].Silent = time.Minute }, Healthy, []Code{FrontendDown}},
	{"a server is dead", func(e *evidence) { e.Enclosures[10].Report.Paths[1] = false }, Degraded, []Code{ServerDown}},
	{"a server leads elsewhere", func(e *evidence) { e.Enclosures[9].TwoMachines = true }, Degraded, []Code{ServersDisagree}},
	{"an enclosure has one server", func(e *evidence) { e.Map.Enclosures[8].Servers = e.Map.Enclosures[8].Servers[:1] }, Degraded, []Code{ServerMissing}},
	{"a server has two names", func(e *evidence) {
		e.Enclosures[7].Descriptions = []fabric.Description{{ServerIdentity: "one"}, {ServerIdentity: "one"}}
	}, Degraded, []Code{ServerMissing}},
	{"a draining drive is doubted", func(e *evidence) { e.contents.health.MostDoubted = 1 }, Degraded, []Code{RedundancyReduced}},
	{"a lost drive has been rebuilt", loseDrive, Healthy, []Code{DriveLost}},
	{"a replacement is too small", func(e *evidence) {
		e.Map.Layout.BulkZoneSize, e.Map.Drives[69].State = 1<<20, cluster.Lost
		e.Enclosures[23].Report.Drives[0] = fabric.DriveReport{Media: 7, Incarnation: 2, Size: 1 << 20}
	}, Healthy, []Code{DriveLost}},
	{"a lost drive is missed", func(e *evidence) { loseDrive(e); e.contents.health.CanLose[1].Segments = 1 }, Degraded, []Code{RedundancyReduced, DriveLost}},
	{"the map has not heard of a loss", func(e *evidence) { e.Enclosures[11].Report.Drives[0].Lost = true }, Degraded, []Code{RedundancyUnknown, DriveLost}},
	{"a drive hangs", func(e *evidence) {
		d := &e.Map.Drives[e.Map.DrivesOf(12)[0]]
		d.State, d.Hung = cluster.Silent, true
		e.Enclosures[12].Report.Hung = []uint8{d.Slot}
	}, Degraded, []Code{DriveHung}},
	{"the map has not heard of a restart", func(e *evidence) { e.Enclosures[12].Report.Drives[0].Incarnation++ }, Degraded, []Code{RedundancyUnknown, DriveRestarted}},
	{"a drive is from another cluster", func(e *evidence) {
		e.Enclosures[21].Report.Drives[0].Owner = 1 << 40
		e.Map.Drives[63].State = cluster.Lost
	}, Degraded, []Code{DriveMisplaced}},
	{"an enclosure has just gone", func(e *evidence) { silence(e, 23, time.Second) }, Degraded, []Code{EnclosureDown}},
	{"an enclosure has been rebuilt", func(e *evidence) { silence(e, 23, time.Hour) }, Healthy, []Code{EnclosureDown}},
	{"a group waits", func(e *evidence) { silence(e, 8, time.Hour) }, Unavailable, []Code{MetadataUnavailable, EnclosureDown}},
	{"a copy is suspect", func(e *evidence) { e.Map.Groups[0].Members[0].State = cluster.Suspect }, Degraded, []Code{RedundancyReduced}},
	{"strips are unverified", func(e *evidence) { e.contents.health.ToVerify = 1 }, Degraded, []Code{RedundancyReduced}},
	{"a drive has just rotted", func(e *evidence) { e.Map.Drives[41].Rotted, e.Map.Drives[41].RottedAt = 8, e.Now }, Degraded, []Code{RedundancyReduced, DriveRotted}},
	{"a drive rotted, and was verified", func(e *evidence) { e.Map.Drives[42].Rotted, e.Map.Drives[42].RottedAt = 8, e.Now.Add(-time.Hour) }, Healthy, []Code{DriveRotted}},
	{"a witness is rotten", func(e *evidence) { e.Witnesses[0].Err = errors.New("rotten") }, Degraded, []Code{RedundancyReduced}},
	{"a drive drains", func(e *evidence) { e.Map.Drives[40].Draining, e.contents.health.ToRebuild = true, 1<<40 }, Healthy, []Code{DriveDraining}},
	{"requests are slow", func(e *evidence) { delayRequests(e, 5, [delay.Places]int{1, 1, 1, 1, 1}) }, Degraded, []Code{RequestsSlow}},
	{"a dead front-end's requests were slow", func(e *evidence) {
		delayRequests(e, 6, [delay.Places]int{})
		e.Peers[6].Silent = time.Minute
	}, Healthy, []Code{FrontendDown}},
	{"a clock is off", func(e *evidence) { e.Enclosures[14].Skew = time.Second }, Healthy, []Code{ClockSkew}},
	{"an upgrade is under way", func(e *evidence) { e.Peers[20].Release, e.Peers[21].Release = "v1", "v2" }, Healthy, []Code{UpgradeUnfinished}},
	{"a project is being added", func(e *evidence) { e.contents.projects = []fs.Project{{Path: "/vision", Adopting: true}} }, Healthy, []Code{ProjectCounting}},
	{"session numbers run low", func(e *evidence) { e.Map.NextSession = 1 << 22 }, Healthy, []Code{SessionsLow}},
	{"space is low", func(e *evidence) { e.contents.metadata.Used = 11 << 49 }, Healthy, []Code{SpaceLow}},
	{"space is full", func(e *evidence) { e.contents.data.Used = 6 << 50 }, Degraded, []Code{SpaceFull}},
	{"some front-ends can get no segment", func(e *evidence) {
		e.contents.data.Used, e.contents.segmentSize = 6<<50-79<<41, 1<<41
	}, Degraded, []Code{SpaceFull}},
	{"a host is full", func(e *evidence) { e.Enclosures[15].Report.Backings = []fabric.Backing{{FileSystem: 1}} }, Healthy, []Code{HostFull}},
	{"a host refuses writes", func(e *evidence) { e.Enclosures[16].Report.Backings = []fabric.Backing{{Refusing: true}} }, Degraded, []Code{HostFull}},
	{"data is damaged", func(e *evidence) { e.contents.health.Damaged.Segments = 1 }, Damaged, []Code{DataDamaged}},
	{"three strips are gone", func(e *evidence) { e.contents.health.Unavailable.Segments = 1 }, Damaged, []Code{DataUnavailable}},
	{"a group is lost", func(e *evidence) { e.Map.Groups[1].Lost = true }, Damaged, []Code{MetadataLost}},
	{"three strips are on drives that may return", func(e *evidence) { loseDrive(e); e.contents.health.Unavailable.Segments = 1 }, Unavailable, []Code{DataUnavailable, DriveLost}},
	{"a lost drive may cure the damage", func(e *evidence) {
		loseDrive(e)
		e.contents.health.Damaged.Segments, e.contents.health.Curable.Segments = 1, 1
	}, Unavailable, []Code{DataUnavailable, DriveLost}},
	{"a group is on drives that may return", func(e *evidence) {
		loseDrive(e)
		e.Map.Groups[2].Lost, e.Map.Groups[2].Members[0].Drive = true, 66
	}, Unavailable, []Code{MetadataUnavailable, DriveLost}},
	{"there is no quorum", func(e *evidence) { e.Quorum = false }, Unavailable, []Code{NoQuorum}},
	{"there is no front-end", func(e *evidence) { e.Peers = nil }, Unavailable, []Code{NoFrontend}},
}

func TestVerdicts(t *testing.T) {
	for _, f := range faults {
		e := wholeCluster()
		if f.inflict(&e); !readable(e.Inspection) {
			e.contents, e.contentsErr = nil, errChanging
		}
		s := assess(e)
		var codes []Code
		for _, p := range s.Problems {
			codes = append(codes, p.Code)
		}
		if s.Verdict != f.verdict || s.Healthy != (f.verdict == Healthy) || !slices.Equal(codes, f.codes) {
			t.Errorf("%s: want %s %v, got\n%s", f.name, f.verdict, f.codes, s.Text(false))
		}
	}
}

func TestStatusSaysWhereSlowRequestsWait(t *testing.T) {
	e := wholeCluster()
	delayRequests(&e, 10, [delay.Places]int{delay.Claim: 30, delay.Drives: 2})
	delayRequests(&e, 9, [delay.Places]int{delay.Claim: 10, delay.Admission: 8})
	s := assess(e)
	const want = "40 requests have taken 5 s or more (up to 16 s) on fe9, fe10; waiting there: 40 for a claim of space, 8 for admission"
	if s.Problems[0].Message != want || s.Delays.Waiting["drives"] != 2 {
		t.Errorf("got %+v and\n%s", s.Delays, s.Text(false))
	}
}

func TestALostRootIsDamageThoughNoGroupIsLost(t *testing.T) {
	e := wholeCluster()
	e.contents, e.contentsErr = nil, cell.ErrDamaged
	if s := assess(e); s.Verdict != Damaged || len(s.Problems) != 1 || s.Problems[0].Code != MetadataLost {
		t.Errorf("got\n%s", s.Text(false))
	}
}

func TestMetadataCountsOnlyWhatTheHostsCanHold(t *testing.T) {
	e := wholeCluster()
	e.Map.Layout.SlabSize = 1 << 40
	shared := fabric.Backing{FileSystem: 1, Free: 1 << 30}
	for i := range e.Enclosures {
		e.Enclosures[i].Report.Backings = []fabric.Backing{shared, shared, shared}
	}
	if s := assess(e); s.Healthy || s.Problems[0].Code != SpaceFull || !strings.HasPrefix(s.Summary, "Full") {
		t.Errorf("got\n%s", s.Text(false))
	}
}

func TestTextFitsOneScreenAsFaultsPileUp(t *testing.T) {
	e := wholeCluster()
	for _, f := range faults {
		f.inflict(&e)
		s := assess(e)
		text := s.Text(false)
		lines := strings.Split(strings.TrimSuffix(text, "\n"), "\n")
		if len(lines) > screenHeight || slices.ContainsFunc(lines, func(line string) bool { return len(line) > screenWidth }) {
			t.Fatalf("does not fit:\n%s", text)
		}
		for _, p := range s.Problems {
			if !strings.Contains(text, string(p.Code)) {
				t.Fatalf("leaves out %s:\n%s", p.Code, text)
			}
		}
	}
}

func TestEveryCodeIsInTheRunbook(t *testing.T) {
	runbook, err := os.ReadFile("../../docs/runbook.md")
	if err != nil {
		t.Fatal(err)
	}
	for code := range nextSteps {
		if !strings.Contains(string(runbook), "\n### "+string(code)+"\n") {
			t.Errorf("%s has no entry", code)
		}
	}
}

// Hardware that a recovery has left out may have the only copies of acked data.
func TestNobodyIsToldToWipeWhatARecoveryLeftOut(t *testing.T) {
	for _, path := range []string{"../../docs/runbook.md", "../../cmd/shoal/recover.go"} {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if words := strings.Join(strings.Fields(string(text)), " "); strings.Contains(words, "must be wiped") || !strings.Contains(words, "start it as it is") {
			t.Errorf("%s does not say to start such hardware unwiped", path)
		}
	}
}

func TestTrafficIsThatOfAllRequests(t *testing.T) {
	var fast, slow load
	fast.read, fast.requests[2] = 1000, 980 // up to 0.4 ms
	slow.read, slow.requests[10] = 500, 20  // 51 to 102 ms
	got := clusterTraffic([]cluster.Peer{{Note: fast.note()}, {Note: slow.note()}, {Note: fast.note(), Silent: time.Minute}, {}})
	if got.ReadBytes != 1500 || got.Operations != 1000 || got.P99Seconds < 0.0512 || got.P99Seconds > 0.1024 {
		t.Errorf("got %+v", got)
	}
}

func TestLargestNoteFitsAHeartbeat(t *testing.T) {
	var l load
	for _, field := range l.fields() {
		*field = math.Inf(1)
	}
	for _, field := range l.delayFields() {
		*field = math.MaxInt
	}
	if n := len(l.note()); n > cluster.MaxNote {
		t.Errorf("a note can take %d bytes", n)
	}
}

func TestHardwareThatIsNoLongerMissedIsStillNotUp(t *testing.T) {
	e := wholeCluster()
	if s := assess(e); !s.AllUp() {
		t.Errorf("a whole cluster is:\n%s", s.Text(false))
	}
	silence(&e, 23, time.Hour)
	if s := assess(e); !s.Healthy || s.AllUp() {
		t.Errorf("with an enclosure down, all up is %v:\n%s", s.AllUp(), s.Text(false))
	}
}
