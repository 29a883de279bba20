package s3

import "shoal/internal/fs"

// lookAtTarget learns the project of the place that look checks the caller's rights to.
func (r *request) lookAtTarget(look func(fs.Caller) error) error {
	c := r.caller
	c.Project = &r.targetProject
	err := look(c)
	r.project.Set(r.targetProject.Get())
	return err
}

func (r *request) mayPut() error {
	return r.lookAtTarget(func(c fs.Caller) error { return r.fs.MayPut(r.ctx, c, r.bucket, r.key) })
}

func (r *request) mayHaveReceipt() bool { return r.isRetry() && r.writeCondition() != nil }

// draftCharge says how content of the given size, or of -1, counts towards a quota while it comes.
func (r *request) draftCharge(size int64) fs.DraftCharge {
	charge := fs.DraftCharge{Project: r.targetProject.Get()}
	if r.isRetry() {
		charge.RetriedSize = max(size, 0)
	}
	if r.mayHaveReceipt() { // It must get as far as the receipt.
		charge.MayHaveAdded = size
		if size < 0 {
			charge.MayHaveAdded = maxContent
		}
	}
	return charge
}
