package s3_test

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shoal/internal/project"
)

// naiveListing is what S3 defines a listing to be.
func naiveListing(keys []string, prefix, delimiter string) (names []string) {
	for _, key := range keys {
		if rest, ok := strings.CutPrefix(key, prefix); ok {
			if i := strings.Index(rest, delimiter); delimiter != "" && i >= 0 {
				key = prefix + rest[:i] + delimiter
			}
			names = append(names, key)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// A pager fetches the page after a cursor. The last page has no next cursor.
type pager func(c *awss3.Client, prefix, delimiter, cursor *string) (keys []*string, common []types.CommonPrefix, next *string)

func TestListingsAgreeWithTheirDefinition(t *testing.T) {
	r := newRig(t)
	// "-" and "." sort before "/", and "0" after it.
	keys := []string{"a-", "a.b/c", "a/", "a/b", "a/b-c/d", "a/c/d/e", "a/c/f", "a0", "b <&>+%/ü", "b/x-y", "m/", "z"}
	for _, key := range keys {
		r.put((&url.URL{Path: key}).EscapedPath(), "")
	}
	size := new(int32(2))
	pagers := map[string]pager{
		"v1": func(c *awss3.Client, prefix, delimiter, cursor *string) (keys []*string, _ []types.CommonPrefix, _ *string) {
			page := must(c.ListObjects(t.Context(), &awss3.ListObjectsInput{Bucket: new(bucket), Prefix: prefix, Delimiter: delimiter, Marker: cursor, MaxKeys: size}))
			for _, o := range page.Contents {
				keys = append(keys, o.Key)
			}
			return keys, page.CommonPrefixes, page.NextMarker
		},
		"v2": func(c *awss3.Client, prefix, delimiter, cursor *string) (keys []*string, _ []types.CommonPrefix, _ *string) {
			page := must(c.ListObjectsV2(t.Context(), &awss3.ListObjectsV2Input{Bucket: new(bucket), Prefix: prefix, Delimiter: delimiter, ContinuationToken: cursor, MaxKeys: size}))
			for _, o := range page.Contents {
				keys = append(keys, o.Key)
			}
			return keys, page.CommonPrefixes, page.NextContinuationToken
		},
		"versions": func(c *awss3.Client, prefix, delimiter, cursor *string) (keys []*string, _ []types.CommonPrefix, _ *string) {
			page := must(c.ListObjectVersions(t.Context(), &awss3.ListObjectVersionsInput{Bucket: new(bucket), Prefix: prefix, Delimiter: delimiter, KeyMarker: cursor, MaxKeys: size}))
			for _, o := range page.Versions {
				keys = append(keys, o.Key)
			}
			return keys, page.CommonPrefixes, page.NextKeyMarker
		},
	}
	clients := []*awss3.Client{r.aws(r.a), r.aws(r.b)}
	for name, fetch := range pagers {
		for _, prefix := range []string{"", "a", "a/", "a/b", "a/c/", "a//", "m/", "z/", "none"} {
			for _, delimiter := range []string{"", "/", "-", "/c"} {
				var got []string
				var cursor *string
				for i := 0; i == 0 || cursor != nil && i <= len(keys); i++ {
					objects, common, next := fetch(clients[i%2], &prefix, &delimiter, cursor)
					for _, c := range common {
						objects = append(objects, c.Prefix)
					}
					got, cursor = append(got, slices.Sorted(slices.Values(aws.ToStringSlice(objects)))...), next
				}
				if want := naiveListing(keys, prefix, delimiter); !slices.Equal(got, want) {
					t.Errorf("%s, prefix %q, delimiter %q:\n got %q\nwant %q", name, prefix, delimiter, got, want)
				}
			}
		}
	}
}

func TestURLEncodingListsAnyName(t *testing.T) {
	r := newRig(t)
	r.put("%01%FF%20%2B", "")
	if got := r.do(r.b, "GET", "/bucket?list-type=2&encoding-type=url", "").body; !strings.Contains(got, "<Key>%01%FF%20%2B</Key>") {
		t.Error(got)
	}
	// Without it the name is spoiled, but the listing can still be parsed.
	must(r.aws(r.b).ListObjectsV2(t.Context(), &awss3.ListObjectsV2Input{Bucket: new(bucket)}))
}

func TestADelimiterMayBeginInASnapshotsName(t *testing.T) {
	r := newRig(t)
	for _, key := range []string{"other", "part-1", "part-2"} {
		r.put(key, "")
	}
	must(r.a.fs.AddProject(t.Context(), "/bucket", func(*project.Settings) {}))
	must(r.a.fs.CreateSnapshot(t.Context(), r.lookup(bucket).Ino, "v1"))
	r.wantListing("prefix=.snapshot/&delimiter=/part-", ".snapshot/v1/other:0 .snapshot/v1/part-")
}

func TestASnapshotHasTheLongestKeys(t *testing.T) {
	r := newRig(t)
	dir := strings.Repeat(strings.Repeat("d", 254)+"/", 4)
	r.put(dir+"1024", "long")
	must(r.a.fs.AddProject(t.Context(), "/bucket", func(*project.Settings) {}))
	must(r.a.fs.CreateSnapshot(t.Context(), r.lookup(bucket).Ino, "v1"))
	past := ".snapshot/v1/" + dir
	for _, prefix := range []string{".snapshot/", ".snapshot/v1/", past} {
		r.wantListing("prefix="+prefix, past+"1024:4")
	}
	r.wantListing("delimiter=/&prefix=.snapshot/v1/", past[:len(".snapshot/v1/")+255])
	r.wantContent(past+"1024", "long")
	r.want("200", r.do(r.a, "PUT", "/bucket/copy", "", "X-Amz-Copy-Source: bucket/"+past+"1024"))
	r.want("KeyTooLongError", r.do(r.a, "GET", "/bucket/"+past+"1025!", ""))
}
