package sigv4

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	miniosigner "github.com/minio/minio-go/v7/pkg/signer"
)

func TestURLsOfVersion2(t *testing.T) {
	unsigned := newRequest(t, "/bucket/a%20b?partNumber=1&uploadId=7", nil)
	unsigned.Header.Set("X-Amz-Meta-Step", "7")
	url := miniosigner.PreSignV2(*unsigned, keyID, secret, 3600, false).URL.RequestURI()
	verify := func(url string, later time.Duration, change func(*http.Request)) error {
		r := newRequest(t, url, nil)
		change(r)
		s, err := Parse(r, r.URL.Query())
		if err != nil {
			return err
		}
		return NewVerifier(region).Verify(&s, r, r.URL.Query(), secret, time.Now().Add(later))
	}
	joined := strings.NewReplacer("&uploadId=7", "", "partNumber=1", "partNumber=1%26uploadId%3D7").Replace(url)
	asSigned := func(r *http.Request) { r.Header.Set("X-Amz-Meta-Step", "7") }
	with := func(name, value string) func(*http.Request) {
		return func(r *http.Request) {
			asSigned(r)
			r.Header.Set(name, value)
		}
	}
	for name, c := range map[string]struct{ got, want error }{
		"as signed":             {verify(url, 0, asSigned), nil},
		"a header in the URL":   {verify(url+"&x-amz-meta-step=7", 0, func(*http.Request) {}), nil},
		"too late":              {verify(url, 2*time.Hour, asSigned), ErrExpired},
		"a longer life":         {verify(strings.Replace(url, "Expires=", "Expires=1", 1), 0, asSigned), ErrMismatch},
		"another key":           {verify(strings.Replace(url, "a%20b", "other", 1), 0, asSigned), ErrMismatch},
		"another part":          {verify(strings.Replace(url, "partNumber=1", "partNumber=2", 1), 0, asSigned), ErrMismatch},
		"another operation":     {verify(url+"&tagging", 0, asSigned), ErrMismatch},
		"another method":        {verify(url, 0, func(r *http.Request) { asSigned(r); r.Method = "DELETE" }), ErrMismatch},
		"a header less":         {verify(url, 0, func(*http.Request) {}), ErrMismatch},
		"a source, in a header": {verify(url, 0, with("X-Amz-Copy-Source", "b/k")), ErrMismatch},
		"a source, in the URL":  {verify(url+"&X-AMZ-Copy-Source=b/k", 0, asSigned), ErrMismatch},
		"a second value":        {verify(url+"&x-amz-meta-step=8", 0, asSigned), ErrMalformedQuery},
		"two parameters in one": {verify(joined, 0, asSigned), ErrMalformedQuery},
		"a letter that folds":   {verify(url+"&x-amz-meta-%E2%84%AA=1", 0, asSigned), ErrMalformedQuery},
		"two fields in one":     {verify(url+"&x-amz-a=1%0Ax-amz-b:2", 0, asSigned), ErrMalformedQuery},
	} {
		if !errors.Is(c.got, c.want) {
			t.Errorf("%s: got %v, want %v", name, c.got, c.want)
		}
	}
}
