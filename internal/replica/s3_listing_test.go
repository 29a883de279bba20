package replica

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
)

func TestAListingDoesNotEndAtAPageThatIsNotWhole(t *testing.T) {
	const page = "<ListBucketResult><IsTruncated>%v</IsTruncated><NextContinuationToken>t</NextContinuationToken><Contents><Key>%s</Key></Contents></ListBucketResult>"
	for name, mishap := range map[string]func(http.ResponseWriter){
		"an error with status 200": func(w http.ResponseWriter) { io.WriteString(w, "<Error><Code>InternalError</Code></Error>") },
		"half a page": func(w http.ResponseWriter) {
			w.Header().Set("Content-Length", "1000")
			io.WriteString(w, "<ListBucketResult>")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hasHappened atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case !r.URL.Query().Has("continuation-token"):
					fmt.Fprintf(w, page, true, "first")
				case hasHappened.Swap(true):
					fmt.Fprintf(w, page, false, "second")
				default:
					mishap(w)
				}
			}))
			defer server.Close()
			objects, err := Target{URL: "s3://old", Endpoint: server.URL, Region: "here", accessKey: "a", secretKey: "s"}.OpenObjects()
			if err != nil {
				t.Fatal(err)
			}
			var keys []string
			err = objects.List(t.Context(), func(o Object) error {
				keys = append(keys, o.Key)
				return nil
			})
			if err != nil || !slices.Equal(keys, []string{"first", "second"}) {
				t.Errorf("the listing has %q: %v", keys, err)
			}
		})
	}
}
