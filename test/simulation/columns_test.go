package simulation

import "shoal/test/stack"

func (r *run) skipColumns(f *stack.Frontend) {
	f.Data.SkipColumnsAtRandom(func(hasMask bool) {
		r.stripes.Add(1)
		if hasMask {
			r.masked.Add(1)
		}
	})
}

// checkMasks fails a run whose stripes have all been full-width. One that dwells on names may have none.
func (r *run) checkMasks() {
	stripes, masked := r.stripes.Load(), r.masked.Load()
	r.story.tell("%d of %d stripes have skipped columns", masked, stripes)
	if stripes > 0 && masked == 0 {
		r.Error("no stripe has skipped a column")
	}
}
