package stripe

import (
	"reflect"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/txn"
)

// observe opens the data as shoal status does.
func (r *rig) observe() *frontEnd {
	r.Helper()
	host := r.NewHost()
	session, err := r.JoinFrom(r.ctx, r.T, host, cluster.Options{Observer: true})
	r.must(err)
	db, err := txn.Open(r.ctx, session, 4*mib)
	r.must(err)
	return &frontEnd{Store: Open(session, db), rig: r, model: r.model, host: host}
}

// lookAsStatus returns how many Ops the health and the usage cost.
func (f *frontEnd) lookAsStatus() (_ Health, ops int64) {
	f.rig.Helper()
	before := f.host.Stats().Ops
	health, err := f.ReportedHealth(f.rig.ctx)
	f.rig.must(err)
	f.usage()
	return health, f.host.Stats().Ops - before
}

// expectTrueHealth fails unless the reports say what the records do.
func (f *frontEnd) expectTrueHealth(when string) (_ Health, ops int64) {
	f.rig.Helper()
	reported, ops := f.lookAsStatus()
	scanned, err := f.Health(f.rig.ctx)
	f.rig.must(err)
	var want Health
	want.merge(scanned)
	got := reported
	rounding := int64(tiers * reportedUnit * len(f.session.Map().Sessions))
	for i, bytes := range got.byteCounts() {
		if exact := *want.byteCounts()[i]; exact > 0 && exact <= *bytes && *bytes <= exact+rounding {
			*bytes = exact
		}
	}
	if !reflect.DeepEqual(got, want) {
		f.rig.Errorf("%s, the reports say %+v, and the records %+v", when, got, want)
	}
	return reported, ops
}

// joinWithData starts front-ends that do no upkeep, so that trouble stays as it is.
func (r *rig) joinWithData(sessions int) (c crowd) {
	for range sessions {
		c = append(c, r.join())
	}
	time.Sleep(time.Second)
	c.together(func(_ int, f *frontEnd) error {
		f.createMany(8, mib)
		f.create(kib)
		return nil
	})
	r.letClose()
	letMapSettle()
	return c
}

func TestStatusReadsNoSegmentsThatFrontEndsReport(t *testing.T) {
	scenario(t, small, func(r *rig) {
		c := r.joinWithData(4)
		tool := r.observe()
		expect := func(when string, margin int) {
			r.Helper()
			for _, f := range []*frontEnd{tool, c[0]} {
				if health, _ := f.expectTrueHealth(when); health.Margin() != margin {
					r.Errorf("%s, the margin is %d", when, health.Margin())
				}
			}
			if _, ops := tool.lookAsStatus(); ops > 0 {
				r.Errorf("%s, status took %d Ops", when, ops)
			}
		}
		expect("at first", parityStrips)

		seg := c[0].segmentOf(r.model.files()[0])
		c[0].drive(seg.strips[0].drive).Lose()
		letMapSettle()
		expect("with a drive lost", parityStrips-1)

		c[3].host.Kill()
		letMapSettle()
		expect("with a front-end dead", parityStrips-1)
	})
}

// The front-ends are stopped, so their last reports, which say that all is well, stay.
func TestStatusBelievesNoReportFromBeforeADriveChanged(t *testing.T) {
	for name, change := range map[string]func(*frontEnd, cluster.DriveID){
		"lost": func(f *frontEnd, d cluster.DriveID) { f.drive(d).Lose() },
		"restarted": func(f *frontEnd, d cluster.DriveID) {
			f.enclosureOf(d).Kill()
			f.enclosureOf(d).Restart()
			f.drive(d).Touch() // or it would show that it has all of this data
		},
		"rotted": func(f *frontEnd, d cluster.DriveID) { f.session.ReportRot(f.session.Map(), d) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, small, func(r *rig) {
				c := r.joinWithData(2)
				drive := c[0].segmentOf(r.model.files()[0]).strips[0].drive
				tool := r.observe()
				for _, f := range c {
					f.host.Kill()
				}
				change(tool, drive)
				time.Sleep(200 * time.Millisecond)
				r.must(tool.session.Reconcile(r.ctx))
				if health, _ := tool.expectTrueHealth("at once"); health.MostDoubted == 0 {
					r.Error("no strip is in doubt")
				}
			})
		})
	}
}

func TestStatusBelievesNoReportOfASessionThatIsStuck(t *testing.T) {
	scenario(t, small, func(r *rig) {
		c := r.joinWithData(2)
		tool := r.observe()
		// This stops their scans, but not their heartbeats.
		for _, f := range c {
			f.space.mu.Lock()
			f.space.home[bulk].records = int(time.Hour / recordCost)
			f.space.mu.Unlock()
		}
		r.must(c[0].amend(r.ctx, c[0].segmentOf(r.model.files()[0]).id, func(seg *segment) { seg.damaged = true }))
		time.Sleep(healthLife + time.Second)
		tool.expectTrueHealth("once the reports have expired")
	})
}

func TestAReportFitsAHeartbeatWhateverTheTrouble(t *testing.T) {
	layout := cluster.Layout{BulkArenas: 1 << 16, BufferArenas: 1 << 16}
	// The shares are those of 80 front-ends with 6 PB of data, and 1 TB in the buffer.
	var own report
	for tr, size := range [tiers]Tally{{20_000, 75 << 40}, {800, 12 << 30}} {
		health := shareHealth{drives: 1<<32 - 1, expires: 1 << 32}
		health.CanLose[0] = size
		health.CanLose[1] = size
		health.ToRebuild = size.Bytes
		own.shares[tr] = shareReport{arenaRange{tier(tr), 60_000, 60_800}, room{1 << 19, 1 << 19, maxWidth}, 100, false, health}
	}
	if heard, ok := decodeReport(layout, own.encode()); !ok || !reflect.DeepEqual(heard, own) {
		t.Errorf("with two drives lost, %+v is heard as %+v", own, heard)
	}

	for tr := range tiers {
		for _, bytes := range own.shares[tr].health.byteCounts() {
			*bytes = 1 << 60
		}
	}
	note := own.encode()
	if _, ok := decodeReport(layout, note); !ok || len(note) > cluster.MaxSpaceNote {
		t.Errorf("with every kind of trouble, a report takes %d bytes", len(note))
	}
}

func TestAReportIsHeardThoughALaterReleaseHasAppendedToIt(t *testing.T) {
	var sent report
	for tr := range tier(tiers) {
		sent.shares[tr] = shareReport{arenaRange: arenaRange{tr, 1, 2}, room: room{100, 50, maxWidth}}
	}
	layout := cluster.Layout{BulkArenas: 2, BufferArenas: 2}
	if heard, ok := decodeReport(layout, append(sent.encode(), 1, 2, 3)); !ok || !reflect.DeepEqual(heard, sent) {
		t.Errorf("%+v is heard as %+v, %v", sent, heard, ok)
	}
}
