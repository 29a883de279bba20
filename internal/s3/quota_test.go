package s3_test

import (
	"io"
	"strings"
	"testing"

	"shoal/internal/fs"
	"shoal/internal/project"
)

// longBody is enough for a draft to be written before it ends.
const longBody = 40 << 20

func (r *rig) setQuota(path string, quota int64) {
	must(r.a.fs.AddProject(r.Context(), path, func(s *project.Settings) { s.Quota = quota }))
}

// bytesOf has front-end a learn what a project uses.
func (r *rig) bytesOf(top fs.Attr) int64 {
	must(0, r.a.fs.Ledger().Recount(r.Context()))
	return must(r.a.fs.RefreshProjects(r.Context()))[project.ID(top.Ino)].Bytes
}

func TestABodyCountsTowardsTheQuotaWhileItComes(t *testing.T) {
	for name, targetOf := range map[string]func(*rig) string{
		"put":  func(*rig) string { return "/bucket/new/k" },
		"part": func(r *rig) string { return "/bucket/k?partNumber=1&uploadId=" + *r.startUpload("k", "", "").id },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.setQuota("/bucket", 1<<20)
			top := r.lookup(bucket)
			r.bytesOf(top)
			request := r.request(r.a, "PUT", targetOf(r), "")
			body, sender := io.Pipe()
			defer sender.Close()
			request.Body, request.ContentLength = body, -1
			answer := make(chan reply, 1)
			go func() { answer <- replyOf(r.a.client.Do(request)) }()
			must(sender.Write(make([]byte, longBody)))

			r.await("the body to be counted", func() bool { return r.bytesOf(top) > 1<<20 })
			r.want("QuotaExceeded", r.do(r.a, "PUT", "/bucket/other", "x"))
			sender.Close()
			r.want("200", <-answer)
			if got := r.bytesOf(top); got != longBody {
				t.Errorf("the project has %d bytes, want %d", got, longBody)
			}
		})
	}
}

// The first attempt stays open, as one does whose front-end has died.
func TestARetryIsNotRefusedForTheBodyOfItsFirstAttempt(t *testing.T) {
	const retry = "Amz-Sdk-Request: attempt=2"
	r := newRig(t)
	r.setQuota("/bucket", 20<<20)
	top := r.lookup(bucket)
	r.bytesOf(top) // A draft counts only what comes once its front-end knows of the quota.
	first := r.request(r.a, "PUT", "/bucket/k", "")
	body, sender := io.Pipe()
	defer sender.Close()
	first.Body, first.ContentLength = body, -1
	answer := make(chan reply, 1)
	go func() { answer <- replyOf(r.a.client.Do(first)) }()
	must(sender.Write(make([]byte, longBody)))
	r.await("the body to be counted", func() bool { return r.bytesOf(top) > 20<<20 })

	content, named := string(make([]byte, longBody)), "Amz-Sdk-Invocation-Id: one"
	r.want("200", r.do(r.a, "PUT", "/bucket/k", content, named, retry))
	r.bytesOf(top)
	r.want("QuotaExceeded", r.do(r.a, "PUT", "/bucket/other", content[:2<<20], "Amz-Sdk-Invocation-Id: two", retry))
	sender.Close()
	<-answer
}

func TestACopyCountsTowardsTheQuotaOfItsTargetAlone(t *testing.T) {
	r := newRig(t)
	r.setQuota("/bucket/full", 1<<20)
	r.put("full/source", string(make([]byte, longBody)))
	r.bytesOf(r.lookup(bucket))
	const source = "X-Amz-Copy-Source: bucket/full/source"
	// A new checksum keeps it from being a clone.
	r.want("200", r.do(r.a, "PUT", "/bucket/copy", "", source, "X-Amz-Checksum-Algorithm: CRC32C"))
	part := "/bucket/k?partNumber=1&uploadId=" + *r.startUpload("k", "CRC32C", "").id
	if got := r.want("200", r.do(r.a, "PUT", part, "", source)); !strings.Contains(got.body, "<CopyPartResult") {
		t.Errorf("the copy of a part got %s", got.body)
	}
}
