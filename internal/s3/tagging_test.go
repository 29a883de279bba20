package s3_test

import (
	"encoding/xml"
	"fmt"
	"strings"
	"testing"

	"shoal/internal/fs"
	"shoal/internal/project"
)

// tagging makes a document of tags that are given as KEY=VALUE.
func tagging(tags ...string) string {
	document := "<Tagging><TagSet>"
	for _, tag := range tags {
		key, value, _ := strings.Cut(tag, "=")
		document += fmt.Sprintf("<Tag><Key>%s</Key><Value>%s</Value></Tag>", key, value)
	}
	return document + "</TagSet></Tagging>"
}

func (r *rig) wantTags(target string, want ...string) {
	r.Helper()
	var document struct {
		Tags []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	xml.Unmarshal([]byte(r.want("200", r.do(r.b, "GET", target+"?tagging", "")).body), &document)
	var got []string
	for _, tag := range document.Tags {
		got = append(got, tag.Key+"="+tag.Value)
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		r.Errorf("%s has the tags %.200q, want %.200q", target, got, want)
	}
}

func TestObjectTags(t *testing.T) {
	r := newRig(t)
	r.want("200", r.do(r.a, "PUT", "/bucket/k", "content", "X-Amz-Tagging: b=2&a=x%20y", "X-Amz-Meta-Step: 7"))
	r.wantTags("/bucket/k", "a=x y", "b=2")
	r.want("200", r.do(r.a, "PUT", "/bucket/kept", "", "X-Amz-Copy-Source: bucket/k", "X-Amz-Metadata-Directive: REPLACE"))
	r.wantTags("/bucket/kept", "a=x y", "b=2")
	r.want("200", r.do(r.a, "PUT", "/bucket/k", "", "X-Amz-Copy-Source: bucket/k", "X-Amz-Tagging-Directive: REPLACE", "X-Amz-Tagging: c="))
	r.wantTags("/bucket/k", "c=")
	if head := r.do(r.b, "HEAD", "/bucket/k", "").header; head.Get("X-Amz-Tagging-Count") != "1" || head.Get("X-Amz-Meta-Step") != "7" {
		t.Error(head)
	}

	for _, bad := range [][]string{{"a=1", "a=2"}, {"=1"}, {strings.Repeat("k", 129)}, {"k=" + strings.Repeat("v", 257)}, strings.Split("abcdefghijk", "")} {
		r.want("InvalidTag", r.do(r.a, "PUT", "/bucket/k?tagging", tagging(bad...)))
	}
	r.want("NoSuchKey", r.do(r.a, "PUT", "/bucket/missing?tagging", tagging("a=1")))
	r.want("204", r.do(r.a, "DELETE", "/bucket/k?tagging", ""))
	r.wantTags("/bucket/k")

	// The ETag of a file that was written over NFS comes from its ctime.
	r.create("file", fs.Spec{Kind: fs.Regular})
	etag := r.do(r.b, "HEAD", "/bucket/file", "").header.Get("ETag")
	r.want("200", r.do(r.a, "PUT", "/bucket/file?tagging", tagging("a=1")))
	r.want("200", r.do(r.b, "HEAD", "/bucket/file", "", "If-Match: "+etag))
}

// A lifecycle rule for that tag would delete the other key too.
func TestTaggingAKeyTagsNoneOfItsHardLinks(t *testing.T) {
	r := newRig(t)
	r.want("200", r.do(r.a, "PUT", "/bucket/step-1", "weights", "X-Amz-Tagging: a=1"))
	bucket := r.lookup("bucket").Ino
	file, _, err := r.a.fs.Lookup(t.Context(), fs.Caller{}, bucket, "step-1")
	must(file, err)
	for _, name := range []string{"best", "latest"} {
		linked, _, err := r.a.fs.Link(t.Context(), fs.Caller{}, file.Ino, bucket, name)
		must(linked, err)
	}
	r.want("200", r.do(r.a, "PUT", "/bucket/step-1?tagging", tagging("a=1")))
	r.want("KeyIsLinked", r.do(r.a, "PUT", "/bucket/step-1?tagging", tagging("kind=scratch")))
	r.wantTags("/bucket/best", "a=1")

	// This is what the refusal advises.
	r.want("200", r.do(r.a, "PUT", "/bucket/step-1", "", "X-Amz-Copy-Source: bucket/step-1", "X-Amz-Tagging-Directive: REPLACE", "X-Amz-Tagging: kind=scratch"))
	r.wantTags("/bucket/step-1", "kind=scratch")
	r.wantTags("/bucket/best", "a=1")

	r.want("204", r.do(r.a, "DELETE", "/bucket/best?tagging", ""))
	r.wantTags("/bucket/best")
}

// Together these fill more than a page of the tree, and change in one transaction.
func TestTheLongestTagsBesideTheLongestMetadata(t *testing.T) {
	r := newRig(t)
	for _, metadata := range []string{"m", strings.Repeat("m", 8000)} {
		r.want("200", r.do(r.a, "PUT", "/bucket/k", "content", "X-Amz-Meta-M: "+metadata))
		for _, value := range []string{strings.Repeat("v", 256), strings.Repeat("é", 230), "short"} {
			var tags []string
			for i := range 10 {
				tags = append(tags, fmt.Sprintf("%0128d=%s", i, value))
			}
			r.want("200", r.do(r.a, "PUT", "/bucket/k?tagging", tagging(tags...)))
			r.wantTags("/bucket/k", tags...)
			if r.do(r.b, "HEAD", "/bucket/k", "").header.Get("X-Amz-Meta-M") != metadata {
				t.Error("the metadata has changed")
			}
			if census := must(r.a.fs.Check(t.Context(), func() {})); len(census.Problems) > 0 {
				t.Error(census.Problems)
			}
		}
	}
}

func TestABucketsSettingsGoWithIt(t *testing.T) {
	r := newRig(t)
	r.want("204", r.do(r.a, "PUT", "/bucket?tagging", tagging("team=vision")))
	r.wantTags("/bucket", "team=vision")
	r.want("200", r.do(r.a, "PUT", "/bucket?lifecycle", configuration("<Filter/>"+enabled+inAWeek)))
	r.want("204", r.do(r.a, "DELETE", "/bucket", ""))
	r.want("200", r.do(r.a, "PUT", "/bucket", ""))
	r.want("NoSuchTagSet", r.do(r.b, "GET", "/bucket?tagging", ""))
	r.want("NoSuchLifecycleConfiguration", r.do(r.b, "GET", "/bucket?lifecycle", ""))
}

const (
	enabled = "<Status>Enabled</Status>"
	inAWeek = "<Expiration><Days>7</Days></Expiration>"
	inADay  = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
)

func configuration(rule string) string {
	return "<LifecycleConfiguration><Rule>" + rule + "</Rule></LifecycleConfiguration>"
}

// Tools such as s3cmd send the XML as their user wrote it.
func TestAMiswrittenFilterDoesNotSelectEverything(t *testing.T) {
	r := newRig(t)
	for _, filter := range []string{
		"<Filter>scratch/</Filter>",
		`<Filter Prefix="scratch/"/>`,
		"<Filter><And>scratch/</And></Filter>",
		"<Filter><Prefix><Value>scratch/</Value></Prefix></Filter>",
		`<Prefix value="scratch/"/>`,
		"<Filter/>scratch/",
		"<Filter/><Status>Disabled</Status>",
	} {
		r.want("MalformedXML", r.do(r.a, "PUT", "/bucket?lifecycle", configuration(filter+enabled+inAWeek)))
	}
	outside := "<LifecycleConfiguration><Prefix>scratch/</Prefix><Rule><Filter/>" + enabled + inAWeek + "</Rule></LifecycleConfiguration>"
	r.want("NotImplemented", r.do(r.a, "PUT", "/bucket?lifecycle", outside))
	r.want("NoSuchLifecycleConfiguration", r.do(r.b, "GET", "/bucket?lifecycle", ""))

	byHand := `<?xml version="1.0"?>
<LifecycleConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/">
  <Rule> <!-- a comment -->
    <Filter> <Prefix>scratch/</Prefix> </Filter>` + enabled + inAWeek + `
  </Rule>
</LifecycleConfiguration>
`
	r.want("200", r.do(r.a, "PUT", "/bucket?lifecycle", byHand))
}

func TestALifecycleRuleIsKeptExactlyOrRefused(t *testing.T) {
	r := newRig(t)
	const tag = "<Tag><Key>k</Key><Value>v</Value></Tag>"
	for _, rule := range []string{
		"<ID>tmp</ID><Filter><Prefix>tmp/</Prefix></Filter>" + enabled + inAWeek + inADay,
		"<Filter>" + tag + "</Filter><Status>Disabled</Status><Expiration><Date>2031-01-31T00:00:00Z</Date></Expiration>",
		"<Filter><And><Prefix>a</Prefix>" + tag + "<ObjectSizeGreaterThan>0</ObjectSizeGreaterThan></And></Filter>" + enabled + inAWeek,
	} {
		r.want("200", r.do(r.a, "PUT", "/bucket?lifecycle", configuration(rule)))
		if got := r.do(r.b, "GET", "/bucket?lifecycle", "").body; !strings.Contains(got, "<Rule>"+rule+"</Rule>") {
			t.Errorf("put %s\ngot %s", rule, got)
		}
	}
	for rule, want := range map[string]string{
		enabled + inAWeek:     "MalformedXML",
		"<Filter/>" + inAWeek: "MalformedXML",
		"<Filter/>" + enabled: "InvalidArgument",
		"<Filter><Suffix>.tmp</Suffix></Filter>" + enabled + inAWeek:                         "NotImplemented",
		"<Filter><And><Suffix>.tmp</Suffix></And></Filter>" + enabled + inAWeek:              "NotImplemented",
		"<Filter><Prefix>a</Prefix><Prefix/></Filter>" + enabled + inAWeek:                   "MalformedXML",
		"<Prefix>a</Prefix><Filter/>" + enabled + inAWeek:                                    "MalformedXML",
		"<Filter>" + tag + "</Filter>" + enabled + inADay:                                    "InvalidArgument",
		"<Filter/>" + enabled + "<Expiration><Days>0</Days></Expiration>":                    "InvalidArgument",
		"<Filter/>" + enabled + "<Expiration><Date>2031-01-31T01:00:00Z</Date></Expiration>": "InvalidArgument",
		"<Filter/>" + enabled + "<Transition><Days>1</Days></Transition>":                    "NotImplemented",
		"<Prefix>" + strings.Repeat("p", 2000) + "</Prefix>" + enabled + inAWeek:             "InvalidArgument",
	} {
		r.want(want, r.do(r.a, "PUT", "/bucket?lifecycle", configuration(rule)))
	}
	r.want("204", r.do(r.a, "DELETE", "/bucket?lifecycle", ""))
	r.want("NoSuchLifecycleConfiguration", r.do(r.b, "GET", "/bucket?lifecycle", ""))
}

func TestNoTagIsAddedAtTheQuota(t *testing.T) {
	r := newRig(t)
	must(r.a.fs.AddProject(t.Context(), "/bucket", func(s *project.Settings) { s.Quota = 1 << 20 }))
	r.put("k", random(2<<20))
	must(0, r.a.fs.Ledger().Recount(t.Context()))
	must(r.a.fs.RefreshProjects(t.Context()))
	const tags = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
	r.want("QuotaExceeded", r.do(r.a, "PUT", "/bucket/k?tagging", tags))
}
