package s3

import (
	"errors"

	"shoal/internal/access"
	"shoal/internal/fs"
	"shoal/internal/s3/sigv4"
)

var errRightJustLost = &apiError{503, "ServiceUnavailable",
	"The access key has just lost the right to do this. If the request has been sent before, that copy may have taken effect."}

// changesObject are the operations that a trace on their key stops.
var changesObject = map[string]bool{
	"PutObject": true, "CopyObject": true, "CompleteMultipartUpload": true, "DeleteObject": true,
	"PutObjectTagging": true, "DeleteObjectTagging": true,
}

func isUnknownKey(err error) bool {
	return errors.Is(err, access.ErrNoKey) || errors.Is(err, sigv4.ErrMismatch)
}

func isDenied(refusal *apiError) bool { return refusal != nil && refusal.code == errAccessDenied.code }

// makeDenialFinal is shown every failure. If the key could make the change until lately, another
// front-end may have let in a copy of the request: see package former. It returns nil once no such
// copy can take effect, and otherwise the error that the client must get instead.
func (r *request) makeDenialFinal(failure error) error {
	if r.operation.needs != access.Write || r.signature.KeyID == "" {
		return nil
	}
	if !isUnknownKey(failure) && !isDenied(translate(failure)) {
		return nil
	}
	versions, err := r.keys.Former(r.ctx, r.signature.KeyID)
	if err != nil {
		return err
	}
	for _, former := range versions {
		if !r.mayWriteWith(former) || !r.isSignedWith(former.Secret) {
			continue
		}
		if !isUnknownKey(failure) && r.isJudgedAlike(former, r.credential) {
			continue
		}
		r.actAs(former)
		if err := r.stopOtherCopies(); err != nil {
			return err
		}
	}
	return nil
}

func (r *request) isSignedWith(secret string) bool {
	if r.verifiedSecret != "" { // The request's headers may have been added to since.
		return secret == r.verifiedSecret
	}
	return r.verify(secret) == nil
}

// isJudgedAlike reports whether two versions of a key are the same in all that matters to the request.
func (r *request) isJudgedAlike(a, b *access.Key) bool {
	if r.sourceBucket != "" && a.Rights(r.sourceBucket, r.sourceKey) != b.Rights(r.sourceBucket, r.sourceKey) {
		return false
	}
	for scope := range a.Grants { // A batch may have keys under any prefix.
		if bucket, prefix := access.SplitScope(scope); r.key == "" && bucket == r.bucket && prefix != "" && a.Grants[scope] != b.Grants[scope] {
			return false
		}
	}
	isSameUser := a.UID == b.UID && a.GID == b.GID
	return isSameUser && r.mayWriteWith(a) == r.mayWriteWith(b) && a.IsGrantedByName(r.bucket, r.key) == b.IsGrantedByName(r.bucket, r.key)
}

func (r *request) stopOtherCopies() error {
	isTraceable := changesObject[r.operation.name] || r.putsPart()
	var err error
	switch {
	case r.caller.Attempt.Number == 1:
		return nil // There is no other copy.
	case r.isRetry():
		if err := r.voidEarlierAttempts(); err != nil {
			return err
		}
		return errRightJustLost
	case !isTraceable || !r.fs.HasRoomForTraces():
		return errRightJustLost // By the time that the right is forgotten, every other copy is too old.
	case r.putsPart():
		err = r.ifPartExists(func(u fs.Upload, number int) error { return r.fs.RefusePart(r.ctx, r.caller, u, number) })
	default:
		err = r.fs.RefusePut(r.ctx, r.caller, r.bucket, r.key)
	}
	if isRefusal(err) && !errors.Is(err, fs.ErrTooOld) {
		return nil // It would have met the other copy too.
	}
	return err
}
