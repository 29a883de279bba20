package s3

import (
	"cmp"
	"encoding/xml"
	"net/http"

	"golang.org/x/sync/errgroup"

	"shoal/internal/fs"
)

const (
	maxBatch = 1000
	// deletesAtOnce bounds how much of a batch is in flight.
	deletesAtOnce = 64
)

func (r *request) deleteObject() error {
	if p := r.preconditions(); p.noneMatch != "" || p.unmodifiedSince != "" {
		return errNotImplemented.saying("If-None-Match and If-Unmodified-Since are not implemented for deletes.")
	}
	if err := r.confirm(); err != nil {
		return err
	}
	guard := deleteGuard{r.header("If-Match"), r.header("X-Amz-If-Match-Last-Modified-Time"), r.header("X-Amz-If-Match-Size")}
	if err := r.fs.Delete(r.ctx, r.caller, r.bucket, r.key, guard.condition()); err != nil {
		return err
	}
	return r.respond(http.StatusNoContent)
}

// A deletion is one entry of a batch.
type deletion struct {
	Key       string
	VersionID string `xml:"VersionId"`
	deleteGuard
	refusal *apiError
}

func (r *request) deleteObjects() error {
	var batch struct {
		XMLName xml.Name `xml:"Delete"`
		Quiet   bool
		Objects []deletion `xml:"Object"`
	}
	claimed, err := r.claimedChecksum()
	if err != nil {
		return err
	}
	if err := r.readDocument(claimed, &batch); err != nil {
		return err
	}
	if len(batch.Objects) == 0 || len(batch.Objects) > maxBatch {
		return errMalformedXML.saying("A batch has from 1 to %d keys.", maxBatch)
	}
	if _, err := r.findBucket(); err != nil {
		return err
	}

	deletes := r.fs.NewDeleteBatch(r.caller, r.bucket)
	var group errgroup.Group
	group.SetLimit(deletesAtOnce)
	for i := range batch.Objects {
		group.Go(func() error { return r.deleteOne(deletes, &batch.Objects[i]) })
	}
	if err := cmp.Or(group.Wait(), deletes.Prune()); err != nil {
		return err
	}

	d := newDocument("DeleteResult")
	for _, o := range batch.Objects {
		if o.refusal != nil || !batch.Quiet {
			d.deletion(o)
		}
	}
	return r.reply(d)
}

// deleteOne records a refusal in o, and fails only if the outcome is unknown.
func (r *request) deleteOne(deletes *fs.DeleteBatch, o *deletion) error {
	err := checkVersion(o.VersionID)
	if err == nil {
		err = deletes.Delete(r.ctx, o.Key, o.condition())
	}
	if o.refusal = translate(err); o.refusal != nil {
		return nil
	}
	r.logChangeOf(o.Key, err != nil)
	return err
}

func (d *document) deletion(o deletion) {
	element := "Deleted"
	if o.refusal != nil {
		element = "Error"
	}
	d.open(element)
	d.text("Key", o.Key)
	d.optional("VersionId", o.VersionID)
	if o.refusal != nil {
		d.text("Code", o.refusal.code)
		d.text("Message", o.refusal.message)
	}
	d.close(element)
}
