package s3

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"shoal/internal/access"
	"shoal/internal/fair"
	"shoal/internal/fs"
)

const (
	maxBatch = 1000
	// deletesAtOnce bounds how much of a batch is in flight.
	deletesAtOnce = 64
)

func (r *request) deleteObject() error {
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
	// The conditions are nil if they are absent.
	ETag, LastModifiedTime, Size *string
	refusal                      *apiError
}

// guard refuses the conditions that checkFields would refuse as headers.
func (o *deletion) guard() (_ deleteGuard, err error) {
	take := func(name string, value *string, isValid func(string) bool) string {
		if value == nil {
			return ""
		}
		if !isValid(*value) {
			err = errBadCondition(name)
		}
		return *value
	}
	guard := deleteGuard{take("ETag", o.ETag, isETagList), take("LastModifiedTime", o.LastModifiedTime, isDate), take("Size", o.Size, isSize)}
	return guard, err
}

type batchDocument struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []deletion `xml:"Object"`
}

// An element that was passed over might be a condition.
func (batchDocument) shape() shape {
	return shape{
		"Delete": {"Object", "Quiet"},
		"Object": {"Key", "VersionId", "ETag", "LastModifiedTime", "Size"},
	}
}

func (r *request) deleteObjects() error {
	var batch batchDocument
	if err := r.readChecksummedDocument(&batch); err != nil {
		return err
	}
	if len(batch.Objects) == 0 || len(batch.Objects) > maxBatch {
		return errMalformedXML.saying("A batch has from 1 to %d keys.", maxBatch)
	}
	if _, err := r.findBucket(); err != nil {
		return err
	}

	deletes := r.fs.NewDeleteBatch(r.bucket)
	var group errgroup.Group
	group.SetLimit(deletesAtOnce)
	for i := range batch.Objects {
		group.Go(func() error { return r.deleteOne(deletes, &batch.Objects[i]) })
	}
	if err := cmp.Or(group.Wait(), deletes.Prune()); err != nil {
		return err
	}
	if i := slices.IndexFunc(batch.Objects, func(o deletion) bool { return isDenied(o.refusal) }); i >= 0 {
		if err := r.makeDenialFinal(batch.Objects[i].refusal); err != nil {
			return err
		}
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
	ticket := r.queue(o.Key, fair.Work{Operations: 1, Changes: 1})
	defer func() { ticket.End(r.projectID(), 0) }()
	if err := ticket.Wait(r.ctx); err != nil {
		return err
	}
	guard, err := o.guard()
	err = cmp.Or(r.requireRights(r.bucket, r.credential.Rights(r.bucket, o.Key), access.Write), err, checkVersion(o.VersionID))
	if err == nil {
		err = deletes.Delete(r.ctx, r.callerFor(r.credential, o.Key), o.Key, guard.condition())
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
