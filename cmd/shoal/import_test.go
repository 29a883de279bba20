package main

import (
	"strings"
	"testing"

	"shoal/internal/s3client"
	"shoal/test/testtier"
)

func TestAnImportedObjectIsServedAsItWas(t *testing.T) {
	testtier.Long(t)
	_, o := startCluster(t, smallCluster)
	ctx, s3, old := t.Context(), o.s3(o.file.AccessKey, o.file.SecretKey), o.asRemote()
	o.must(s3.CreateBucket(ctx, "old"))
	headers := []s3client.Field{{Name: "content-type", Value: "text/csv"}, {Name: "x-amz-meta-note", Value: "kept"}, {Name: "x-amz-tagging", Value: "a=b"}}
	objects := map[string]string{"labels/a b+c.csv": "1,2\n", "empty": "", "large": strings.Repeat("1234567", 3<<20)}
	for key, body := range objects {
		o.must(errorOf(s3.Put(ctx, "old", key, []byte(body), headers...)))
	}
	old.run(o, "import", "s3://old", "/new", "--verify")
	for key, body := range objects {
		want, err := s3.Head(ctx, "old", key)
		o.must(err)
		got, err := s3.Get(ctx, "new", key)
		if o.must(err); string(got.Body) != body || describeHeaders(&got) != describeHeaders(&want) {
			t.Errorf("%s has %d bytes and %s, want %s", key, len(got.Body), describeHeaders(&got), describeHeaders(&want))
		}
	}
	o.must(errorOf(s3.Put(ctx, "new", "empty", []byte("a user's"))))
	if out, err := old.command(o, "import", "s3://old", "/new").CombinedOutput(); err == nil || !strings.Contains(string(out), `"empty": left as it is`) {
		t.Errorf("an import over a user's object ends with %v:\n%s", err, out)
	}
	old.refused(o, "no such bucket", "import", "s3://absent", "/other")
	old.refused(o, "has no objects", "import", "s3://old/absent", "/other")
	old.refused(o, "NUMBER/COUNT", "import", "s3://old", "/other", "--part", "3/2")
}
