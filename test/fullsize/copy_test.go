package fullsize

import (
	"io"
	"log/slog"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"shoal/internal/access"
	"shoal/internal/cluster"
	"shoal/internal/flow"
	"shoal/internal/fs"
	"shoal/internal/s3"
	"shoal/test/openbug"
)

// S3 lets one request copy 5 GiB. A PUT of as much may take any time, and so should a copy.
func TestALongCopySucceeds(t *testing.T) {
	openbug.OnRequest(t, "SIZE7", `with no other request in the cluster, it got 503`)
	run(t, 0, func(s *site) {
		ctx := s.Context()
		draft, err := s.f.Stage(ctx, io.LimitReader(zeros{}, 5<<30), 5<<30, nil)
		s.Must(err)
		_, err = s.f.Put(ctx, fs.Caller{}, "b", "source", draft, fs.Label{}, nil)
		s.Must(err)
		m := s.f.Session.Map()
		for id := range cluster.DriveID(len(m.Drives)) {
			s.flash.slowDown(driveOf(m, id), 200*time.Millisecond)
		}
		keys := access.Open(s.f.DB, []byte("the cluster's key"))
		key, err := keys.Create(ctx, access.Key{Grants: map[string]access.Rights{access.AllBuckets: access.ReadWrite}})
		s.Must(err)
		handler := s3.NewHandler(s3.Options{FS: s.f.FS, Keys: keys, Budget: flow.NewBudget(flow.DefaultBudget), Logger: slog.New(slog.DiscardHandler)})

		request := httptest.NewRequestWithContext(ctx, "PUT", "http://shoal/b/copy", nil)
		request.Header.Set("X-Amz-Copy-Source", "b/source")
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		credentials := aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
		s.Must(v4.NewSigner().SignHTTP(ctx, credentials, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now()))
		reply, began := httptest.NewRecorder(), time.Now()
		handler.ServeHTTP(reply, request)
		s.Logf("the copy took %v", time.Since(began))
		if reply.Code != 200 {
			s.Fatalf("with no other request in the cluster, it got %d: %s", reply.Code, reply.Body)
		}
	})
}
