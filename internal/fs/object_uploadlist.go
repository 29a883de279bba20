package fs

import (
	"cmp"
	"context"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// maxUploadLeavesAhead is about how many leaves a scan of uploads reads at once.
const maxUploadLeavesAhead = 2 * schema.UploadShards

// An UploadSeeker returns the least key, from the given one on, whose uploads may still be wanted.
type UploadSeeker func(key string) (next string, isAnyWanted bool)

// Uploads visits the uploads in a bucket that c may use, in no useful order. It may pass over those that seek does not want, unless that is nil.
// Those of others are left out, since their keys may lie in private directories.
func (f *FS) Uploads(ctx context.Context, c Caller, bucket string, seek UploadSeeker, visit func(Upload)) error {
	ino, err := f.findBucket(ctx, c, bucket)
	if err != nil {
		return err
	}
	n, err := f.readInode(ctx, ino)
	if err = cmp.Or(err, c.mayUseDir(&n, MayRead|MayExecute)); err != nil {
		return err
	}
	return f.seekUploads(ctx, ino, seek, func(u Upload) error {
		if c.UID == 0 || c.UID == u.UID {
			visit(u)
		}
		return nil
	})
}

// scanUploads visits a bucket's uploads, until visit fails.
func (f *FS) scanUploads(ctx context.Context, bucket Ino, visit func(Upload) error) error {
	return f.seekUploads(ctx, bucket, nil, visit)
}

// An uploadScan goes through all the shards side by side, with one round trip for each step.
type uploadScan struct {
	view   *txn.View
	bucket Ino
	seek   UploadSeeker
	visit  func(Upload) error
}

func (f *FS) seekUploads(ctx context.Context, bucket Ino, seek UploadSeeker, visit func(Upload) error) error {
	s := uploadScan{f.db.View(ctx), bucket, seek, visit}
	first, _ := s.next("")
	var rests []txn.Range
	for shard := range cluster.SessionID(schema.UploadShards) {
		unsorted, sorted := schema.UploadRanges(shard, bucket, first)
		rests = append(rests, unsorted, sorted)
	}
	for round := 0; len(rests) > 0; round++ {
		var keys [][]byte
		for _, rest := range rests {
			keys = s.view.AppendLacking(keys, rest, max(1, min(1+round*round, maxUploadLeavesAhead/len(rests))))
		}
		if err := s.view.Prefetch(keys); err != nil {
			return translate(err)
		}
		waiting := rests[:0]
		for _, rest := range rests {
			var err error
			if rest.From, err = s.scanHeld(rest); err != nil {
				return translate(err)
			}
			if rest.From != nil {
				waiting = append(waiting, rest)
			}
		}
		rests = waiting
	}
	return nil
}

// next is seek, for sort keys. One that has been cut short comes before all the keys that it stands for.
func (s *uploadScan) next(sortKey string) (_ string, isAnyWanted bool) {
	if s.seek == nil {
		return sortKey, true
	}
	key, isAnyWanted := s.seek(sortKey)
	return schema.SortKeyOfUpload(key), isAnyWanted
}

// scanHeld returns where a range goes on in a leaf that the view lacks, or nil.
func (s *uploadScan) scanHeld(rest txn.Range) ([]byte, error) {
	for {
		var leap []byte
		var failure error
		lacking, err := s.view.ScanHeld(rest, func(key, value []byte) bool {
			u := decodeUpload(key, value)
			if u.SortKey != "" {
				next, isAnyWanted := s.next(u.SortKey)
				if !isAnyWanted {
					return false
				}
				if next > u.SortKey {
					_, sorted := schema.UploadRanges(u.ID.Session(), s.bucket, next)
					leap = sorted.From
					return false
				}
			}
			failure = s.visit(u)
			return failure == nil
		})
		if leap == nil {
			return lacking, cmp.Or(err, failure)
		}
		if s.view.WouldRead(leap) {
			return leap, nil
		}
		rest.From = leap
	}
}
