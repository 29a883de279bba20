package fullsize

import (
	"io"
	"log/slog"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"shoal/internal/access"
	"shoal/internal/cluster"
	"shoal/internal/flow"
	"shoal/internal/fs"
	"shoal/internal/s3"
	"shoal/internal/txn"
)

// S3 lets one request copy 5 GiB. A PUT of as much may take any time, and so should a copy.
func TestALongCopySucceeds(t *testing.T) {
	run(t, 0, func(s *site) {
		ask := s.prepareCopy(5<<30, 200*time.Millisecond)
		s.expectLongCopy(ask, "copy")
	})
}

func TestALongCopyOfAPartSucceeds(t *testing.T) {
	run(t, 0, func(s *site) {
		ask := s.prepareCopy(1<<30, time.Second)
		created := ask("POST", "copy?uploads", "").Body.String()
		id := regexp.MustCompile(`<UploadId>(.*)</UploadId>`).FindStringSubmatch(created)[1]
		s.expectLongCopy(ask, "copy?partNumber=1&uploadId="+id)
	})
}

// The copy takes a new date now and then, but not over a newer change.
func TestALongCopyUndoesNoNewerPut(t *testing.T) {
	run(t, 0, func(s *site) {
		ask := s.prepareCopy(1<<30, time.Second)
		put := make(chan int)
		time.AfterFunc(time.Second, func() { put <- ask("PUT", "copy", "").Code })
		reply := ask("PUT", "copy", "b/source")
		if code := <-put; code != 200 || reply.Code != 503 {
			s.Errorf("the newer PUT got %d, and the copy %d", code, reply.Code)
		}
	})
}

// The newer put takes so long that the copy has looked at its target twice by then.
func TestALongCopyUndoesNoNewerPutThatIsSlow(t *testing.T) {
	run(t, 0, func(s *site) {
		ctx := s.Context()
		draft, err := s.f.Stage(ctx, strings.NewReader("newer"), 5, nil)
		s.Must(err)
		ask := s.prepareCopy(1<<30, time.Second)
		put := make(chan error)
		time.AfterFunc(time.Second, func() {
			c := fs.Caller{Arrived: time.Now(), Received: time.Now()}
			time.Sleep(time.Minute)
			_, err := s.f.Put(ctx, c, "b", "copy", draft, fs.Label{}, nil)
			put <- err
		})
		reply := ask("PUT", "copy", "b/source")
		if err := <-put; err != nil || reply.Code != 503 {
			s.Errorf("the newer put got %v, and the copy %d", err, reply.Code)
		}
	})
}

// An asker sends an S3 request with no body. The source of a copy may be empty.
type asker func(method, target, source string) *httptest.ResponseRecorder

// prepareCopy puts the key "source", and then slows every drive down.
func (s *site) prepareCopy(size int64, slowBy time.Duration) asker {
	ctx := s.Context()
	draft, err := s.f.Stage(ctx, io.LimitReader(zeros{}, size), size, nil)
	s.Must(err)
	_, err = s.f.Put(ctx, fs.Caller{}, "b", "source", draft, fs.Label{}, nil)
	s.Must(err)
	m := s.f.Session.Map()
	for id := range cluster.DriveID(len(m.Drives)) {
		s.flash.slowDown(driveOf(m, id), slowBy)
	}
	keys := access.Open(s.f.DB, []byte("the cluster's key"))
	key, err := keys.Create(ctx, access.Key{Grants: map[string]access.Rights{access.AllBuckets: access.ReadWrite}})
	s.Must(err)
	handler := s3.NewHandler(s3.Options{FS: s.f.FS, Keys: keys, Budget: flow.NewBudget(flow.DefaultBudget), Logger: slog.New(slog.DiscardHandler)})
	credentials := aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}

	return func(method, target, source string) *httptest.ResponseRecorder {
		request := httptest.NewRequestWithContext(ctx, method, "http://shoal/b/"+target, nil)
		if source != "" {
			request.Header.Set("X-Amz-Copy-Source", source)
		}
		// A copy that must work out a checksum moves its bytes. Any other would be a clone, and take no time.
		if method == "POST" || (source != "" && !strings.Contains(target, "partNumber")) {
			request.Header.Set("X-Amz-Checksum-Algorithm", "CRC32C")
		}
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		s.Must(v4.NewSigner().SignHTTP(ctx, credentials, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now()))
		request.Header.Set("Content-Length", "0")
		reply := httptest.NewRecorder()
		handler.ServeHTTP(reply, request)
		return reply
	}
}

func (s *site) expectLongCopy(ask asker, target string) {
	began := time.Now()
	reply := ask("PUT", target, "b/source")
	if reply.Code != 200 {
		s.Fatalf("with no other request in the cluster, it got %d: %s", reply.Code, reply.Body)
	}
	if took := time.Since(began); took < txn.StampLifetime {
		s.Errorf("the copy took only %v", took)
	}
}
