package job_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/codec"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/job"
	"shoal/internal/keyspace"
	"shoal/internal/pace"
	"shoal/internal/txn"
	"shoal/test/stack"
)

const kind job.Kind = "count"

// A counting is a job that visits the numbers below a limit. It halves its ranges, and leaves each after its halves.
type counting struct {
	*stack.World
	size, perStep uint64
	// visitTime is for one number, of which a session visits 128 at once.
	visitTime time.Duration
	// trouble, unless nil, is asked before each visit.
	trouble func(*stack.Frontend) error

	visits    []atomic.Int64
	visitors  sync.Map // by session
	onceCalls [4]atomic.Int64
}

func play(t *testing.T, o clustertest.Options, script func(*counting)) {
	t.Parallel()
	stack.Run(t, o, func(w *stack.World) {
		const size = 1 << 13
		script(&counting{World: w, size: size, perStep: 128, visitTime: time.Second / 2, visits: make([]atomic.Int64, size)})
	})
}

func span(from, to uint64, isLeaving byte) []byte { return codec.Writer{isLeaving}.Uint(from).Uint(to) }

func (c *counting) stepOn(f *stack.Frontend) job.Step {
	return func(ctx context.Context, s *job.Slice, cursor []byte) (p job.Progress, _ error) {
		r := codec.NewReader(cursor)
		isLeaving, from, to := r.Byte() == 1, r.Uint(), r.Uint()
		var numbers []uint64
		for n := from; n < to; n++ {
			numbers = append(numbers, n)
			if isLeaving && c.visits[n].Load() == 0 {
				c.Errorf("%d to %d is left before %d has been visited", from, to, n)
			}
		}
		if isLeaving {
			return p, nil
		}
		if third := (to - from) / 3; to-from > c.perStep {
			p.Forks = [][]byte{span(from, from+third, 0), span(from+third, to-third, 0), span(to-third, to, 0)}
			p.Next = span(from, to, 1)
			return p, nil
		}
		key := from % uint64(len(c.onceCalls))
		input, result, err := s.Once(ctx, fmt.Sprint(key), fmt.Sprint(from), func(input string) (string, error) {
			c.onceCalls[key].Add(1)
			return "of " + input, pace.Sleep(ctx, 100*time.Millisecond)
		})
		if err != nil {
			return p, err
		}
		if result != "of "+input {
			c.Errorf("the result for %q is %q", input, result)
		}
		if input == fmt.Sprint(from) {
			p.Bytes = 1
		}
		p.Items = int64(len(numbers))
		return p, job.Each(ctx, s, numbers, job.ChangeCost, func(n uint64) error {
			err := pace.Sleep(ctx, c.visitTime)
			if err == nil && c.trouble != nil {
				err = c.trouble(f)
			}
			if err == nil {
				c.visits[n].Add(1)
				c.visitors.Store(f.Session.ID(), true)
			}
			return err
		})
	}
}

func (c *counting) jobOn(f *stack.Frontend) job.Job {
	return job.Job{Kind: kind, Subject: func() string { return "numbers" }, Start: span(0, c.size, 0), Step: c.stepOn(f)}
}

func (c *counting) do(f *stack.Frontend) (job.Result, error) {
	return f.Jobs().Do(f.Session.Context(), c.jobOn(f))
}

func (c *counting) serve() *stack.Frontend {
	f := c.Start()
	f.Jobs().Define(kind, func(context.Context, []byte) (job.Step, error) { return c.stepOn(f), nil })
	go f.Jobs().Serve(f.Session.Context())
	return f
}

func (c *counting) expectWhole(done job.Result, err error) {
	c.Helper()
	c.Must(err)
	if want := (job.Counts{Items: int64(c.size), Bytes: int64(len(c.onceCalls))}); done.Counts != want {
		c.Errorf("it counts %+v, want %+v", done.Counts, want)
	}
	for n := range c.visits {
		if c.visits[n].Load() == 0 {
			c.Fatalf("%d has not been visited", n)
		}
	}
}

func (c *counting) allVisits() (sum int64) {
	for n := range c.visits {
		sum += c.visits[n].Load()
	}
	return sum
}

func (c *counting) records(f *stack.Frontend) (count int) {
	c.Must(f.DB.Scan(c.Context(), []byte{keyspace.Jobs}, []byte{keyspace.Jobs + 1}, func(_, _ []byte) bool {
		count++
		return true
	}))
	return count
}

func (c *counting) status(f *stack.Frontend) job.Status {
	c.Helper()
	list, err := f.Jobs().List(c.Context())
	if err != nil || len(list) != 1 {
		c.Fatalf("the jobs are %+v (%v)", list, err)
	}
	return list[0]
}

func TestEightSessionsShareAJobAndLeaveNothing(t *testing.T) {
	play(t, clustertest.Options{}, func(c *counting) {
		c.size *= 4
		c.visits = make([]atomic.Int64, c.size)
		caller := c.Start()
		for range 7 {
			c.serve()
		}
		began := time.Now()
		c.expectWhole(c.do(caller))
		alone := time.Duration(c.size/128) * c.visitTime
		if took := time.Since(began); took > alone/5 {
			c.Errorf("it took %v, and would take one session %v", took, alone)
		}
		if visits := c.allVisits(); visits != int64(c.size) {
			c.Errorf("there were %d visits to %d numbers", visits, c.size)
		}
		for key := range c.onceCalls {
			if calls := c.onceCalls[key].Load(); calls != 1 {
				c.Errorf("key %d was worked on %d times", key, calls)
			}
		}
		if s := c.status(caller); s.State != job.Done || s.Items != int64(c.size) || s.Ranges != 0 {
			c.Errorf("it ends as %+v", s)
		}
		time.Sleep(61 * time.Second)
		c.Must(caller.Jobs().Tend(c.Context()))
		if left := c.records(caller); left > 0 {
			c.Errorf("%d records are left", left)
		}
	})
}

func TestAJobWritesNothingIfItIsShortOrTheFeatureIsOff(t *testing.T) {
	for name, without := range map[string][]cluster.Feature{"short": nil, "off": {cluster.Jobs}} {
		t.Run(name, func(t *testing.T) {
			play(t, clustertest.Options{Without: without}, func(c *counting) {
				if without == nil {
					c.visitTime = time.Millisecond
				}
				caller := c.Start()
				c.serve()
				c.expectWhole(c.do(caller))
				if left := c.records(caller); left > 0 {
					c.Errorf("there are %d records", left)
				}
			})
		})
	}
}

// Workers, and the caller too, are killed or paused at random Ops. A new caller joins the job.
func TestAJobOutlivesItsSessions(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, clustertest.Options{Seed: seed}, func(c *counting) {
				random := rand.New(rand.NewPCG(seed, 0))
				type outcome struct {
					job.Result
					err error
				}
				ended := make(chan outcome, 16)
				call := func() *stack.Frontend {
					f := c.Start()
					go func() {
						if done, err := c.do(f); f.Session.Context().Err() == nil {
							ended <- outcome{done, err}
						}
					}()
					return f
				}
				sessions := []*stack.Frontend{call(), c.serve(), c.serve()}
				time.Sleep(5 * time.Second)
				const faults = 3
				for range faults {
					i := random.IntN(len(sessions))
					host := sessions[i].Host
					select {
					case <-host.PauseAfter(nthWrite(1 + random.IntN(12))):
					case <-time.After(time.Second):
					}
					if host.Disarm(); random.IntN(2) == 0 {
						host.Kill()
					} else {
						time.AfterFunc(time.Duration(1+random.IntN(12))*time.Second, host.Resume)
					}
					if i == 0 {
						sessions[i] = call()
					} else {
						sessions[i] = c.serve()
					}
				}
				last := <-ended
				c.expectWhole(last.Result, last.err)
				if visits := c.allVisits(); visits > 2*int64(c.size) {
					c.Errorf("there were %d visits to %d numbers", visits, c.size)
				}
			})
		})
	}
}

func TestAFailureIsMetByTheCaller(t *testing.T) {
	errBroken := errors.New("broken")
	for name, failsEverywhere := range map[string]bool{"on one front-end": false, "everywhere": true} {
		t.Run(name, func(t *testing.T) {
			play(t, clustertest.Options{}, func(c *counting) {
				caller := c.Start()
				c.serve()
				began := time.Now()
				c.trouble = func(f *stack.Frontend) error {
					if (failsEverywhere && time.Since(began) > 5*time.Second) || (!failsEverywhere && f != caller) {
						return errBroken
					}
					return nil
				}
				done, err := c.do(caller)
				if !failsEverywhere {
					c.expectWhole(done, err)
				} else if s := c.status(caller); !errors.Is(err, errBroken) || s.State != job.Failed || s.Reason != "broken" {
					c.Errorf("it returns %v, and ends as %+v", err, s)
				}
			})
		})
	}
}

func TestACancelledJobStopsAndStaysStopped(t *testing.T) {
	play(t, clustertest.Options{}, func(c *counting) {
		caller, operator := c.Start(), c.serve()
		ended := make(chan error)
		go func() {
			_, err := c.do(caller)
			ended <- err
		}()
		time.Sleep(8 * time.Second)
		running := c.status(operator)
		if running.State != job.Running || running.Items == 0 || running.Workers == 0 {
			c.Errorf("it runs as %+v", running)
		}
		s, err := operator.Jobs().Cancel(c.Context(), running.ID)
		visits := c.allVisits()
		if err != nil || s.State != job.Cancelled || visits == int64(c.size) || !errors.Is(<-ended, job.ErrCancelled) {
			c.Fatalf("it ends as %+v, after %d visits (%v)", s, visits, err)
		}
		if _, err := operator.Jobs().Cancel(c.Context(), running.ID); !errors.Is(err, job.ErrNotRunning) {
			c.Errorf("cancelling it again: %v", err)
		}
		time.Sleep(2 * time.Minute)
		c.Must(operator.Jobs().Tend(c.Context()))
		if _, err := c.do(caller); !errors.Is(err, job.ErrCancelled) || c.allVisits() != visits {
			c.Errorf("it has made %d more visits (%v)", c.allVisits()-visits, err)
		}
		again := c.jobOn(caller)
		again.OverridesCancel = true
		c.expectWhole(caller.Jobs().Do(c.Context(), again))
	})
}

func TestAnAttendedJobEndsWithItsCaller(t *testing.T) {
	play(t, clustertest.Options{}, func(c *counting) {
		caller, other := c.Start(), c.serve()
		attended := c.jobOn(caller)
		attended.IsAttended = true
		go caller.Jobs().Do(caller.Session.Context(), attended)
		time.Sleep(5 * time.Second)
		caller.Host.Kill()
		c.Within(30*time.Second, func() error {
			c.Must(other.Jobs().Tend(c.Context()))
			if s := c.status(other); s.State != job.Failed {
				return fmt.Errorf("it stands as %+v", s)
			}
			return nil
		})
	})
}

func TestTheBudgetHoldsOnlyWhileClientsWait(t *testing.T) {
	play(t, clustertest.Options{}, func(c *counting) {
		c.visitTime = time.Millisecond
		const perVisit = 2 * time.Millisecond
		f := c.Start()
		ctx := job.WithBudget(c.Context(), func(job.Cost) time.Duration { return perVisit })
		for _, isBusy := range []bool{false, true} {
			if isBusy {
				f.DB.Foreground().Begin()
			}
			began := time.Now()
			c.expectWhole(f.Jobs().Do(ctx, c.jobOn(f)))
			if took := time.Since(began); (took >= time.Duration(c.size)*perVisit) != isBusy {
				c.Errorf("it took %v; clients were waiting: %v", took, isBusy)
			}
		}
	})
}

func TestEveryRecordOfAKeyRangeIsVisitedOnce(t *testing.T) {
	play(t, clustertest.Options{}, func(c *counting) {
		f := c.Start()
		const records, perStep = 3000, 16
		key := func(n int) []byte { return fmt.Appendf(nil, "d%060d", n) }
		for first := 0; first < records; first += 30 {
			c.Must(f.DB.Run(txn.WithoutRequest(c.Context()), func(tx *txn.Tx) error {
				for n := first; n < first+30; n++ {
					tx.Put(key(n), codec.Writer(nil).Uint(uint64(n)))
				}
				return nil
			}))
		}
		began := time.Now()
		_, err := f.Jobs().Do(c.Context(), job.Job{
			Kind: kind, Subject: func() string { return "keys" }, Start: job.KeyRange{From: key(7), To: key(records - 7)}.Cursor(),
			Step: func(ctx context.Context, s *job.Slice, cursor []byte) (job.Progress, error) {
				return s.StepThroughKeys(ctx, cursor, perStep, func(found []txn.Record) (job.Counts, error) {
					for _, r := range found {
						value := codec.NewReader(r.Value)
						c.visits[value.Uint()].Add(1)
					}
					return job.Counts{}, pace.Sleep(ctx, c.visitTime)
				})
			},
		})
		c.Must(err)
		for n := range records {
			if visits := c.visits[n].Load(); visits > 1 || (visits == 1) != (n >= 7 && n < records-7) {
				c.Fatalf("record %d has had %d visits", n, visits)
			}
		}
		if took, inTurn := time.Since(began), records/perStep*c.visitTime; took > inTurn/4 {
			c.Errorf("it took %v, and its steps in turn would take %v", took, inTurn)
		}
	})
}

// nthWrite picks an Op that changes a page.
func nthWrite(n int) func(int, *fabric.Op) bool {
	nth := sim.Nth(n)
	return func(e int, op *fabric.Op) bool { return len(op.Patches) > 0 && !op.Urgent && nth(e, op) }
}
