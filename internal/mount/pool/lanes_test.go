package pool_test

import (
	"testing"

	"shoal/internal/lane"
	"shoal/internal/mount/pool"
	"shoal/internal/mount/pool/pooltest"
)

func TestAllMountsSendALaneToOneFrontend(t *testing.T) {
	t.Parallel()
	const frontends, step = 4, lane.Count / 32
	c := pooltest.New(t, frontends)
	first, second := c.Open(), c.Open()
	pooltest.Await(t, "both have every front-end", func() bool { return len(first.Addresses())+len(second.Addresses()) == 2*frontends })
	servedBy := func(p *pool.Pool, number int) *pooltest.Frontend {
		if err := write(t.Context(), p, pool.LaneAffinity(uint16(number))); err != nil {
			t.Fatal(err)
		}
		writes := c.Writes()
		return writes[len(writes)-1].Frontend
	}
	shares := map[*pooltest.Frontend]int{}
	for number := 0; number < lane.Count; number += step {
		owner := servedBy(first, number)
		shares[owner] += step
		if servedBy(second, number) != owner {
			t.Errorf("the mounts differ on lane %d", number)
		}
	}
	for _, share := range shares {
		if share != lane.Count/frontends {
			t.Errorf("a front-end has %d lanes", share)
		}
	}

	owner := servedBy(first, 0)
	owner.Freeze()
	if servedBy(first, 0) == owner {
		t.Error("a lane stays with a frozen front-end")
	}
}
