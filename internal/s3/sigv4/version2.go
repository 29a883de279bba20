package sigv4

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

// boto3, version 1 of the AWS CLI and s3cmd sign their requests with version 4, but
// presign URLs with version 2 unless they are told otherwise. So that is accepted in
// URLs, and nowhere else.

// signedParameters are those that a signature of version 2 covers, in order. Every
// parameter that selects an operation which changes anything must be among them.
var signedParameters = []string{
	"accelerate", "acl", "analytics", "cors", "defaultObjectAcl", "delete", "inventory", "lifecycle", "location",
	"logging", "metrics", "notification", "object-lock", "partNumber", "policy", "replication", "requestPayment",
	"response-cache-control", "response-content-disposition", "response-content-encoding",
	"response-content-language", "response-content-type", "response-expires", "restore", "select", "select-type",
	"storageClass", "tagging", "torrent", "uploadId", "uploads", "versionId", "versioning", "versions", "website",
}

// IsVersion2 reports whether s covers only signedParameters.
func (s *Signature) IsVersion2() bool { return s.isVersion2 }

func parseVersion2(query url.Values) (Signature, error) {
	s := Signature{
		KeyID: query.Get("AWSAccessKeyId"), Presigned: true, isVersion2: true,
		stamp: query.Get("Expires"), value: query.Get("Signature"), payload: unsignedPayload,
	}
	expires, err := strconv.ParseUint(s.stamp, 10, 40)
	if err != nil || s.KeyID == "" || s.value == "" {
		return Signature{}, fmt.Errorf("%w: it needs AWSAccessKeyId, Signature, and Expires in seconds since 1970", ErrMalformedQuery)
	}
	s.time = time.Unix(int64(expires), 0)
	for _, name := range signedParameters {
		if slices.ContainsFunc(query[name], hidesAParameter) {
			return Signature{}, fmt.Errorf("%w: the value of %s holds another parameter", ErrMalformedQuery, name)
		}
	}
	return s, nil
}

// hidesAParameter reports whether a value would be signed just like a shorter one and a
// further parameter. Values are signed unescaped, so the holder of a URL could otherwise fold
// its uploadId into its partNumber, and have a copy to a part taken for a copy to the object.
func hidesAParameter(value string) bool {
	return slices.ContainsFunc(strings.Split(value, "&")[1:], func(piece string) bool {
		name, _, _ := strings.Cut(piece, "=")
		return slices.Contains(signedParameters, name)
	})
}

// verifyVersion2 checks the signature of this text:
//
//	method \n Content-MD5 \n Content-Type \n Expires \n (x-amz-name:value \n)... path ?parameters
func (s *Signature) verifyVersion2(r *http.Request, query url.Values, hostBucket, secret string, now time.Time) error {
	if now.After(s.time) {
		return ErrExpired
	}
	fields, err := amzFields(r.Header, query)
	if err != nil {
		return err
	}
	head := appendLines(nil, r.Method, first(r.Header, "Content-Md5"), first(r.Header, "Content-Type"), s.stamp)
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		head = appendLines(head, name+":"+fields[name])
	}
	path := r.URL.EscapedPath()
	if hostBucket != "" {
		path = "/" + hostBucket + path
	}
	paths := []string{path}
	if isBucket := strings.Count(path, "/") == 1; isBucket {
		paths = append(paths, path+"/") // as boto3 signs it
	}
	for _, path := range paths {
		if signedWithSHA1(s.value, secret, string(head)+path+signedQuery(query)) {
			return checkLifeLeft(s.time.Sub(now))
		}
	}
	return ErrMismatch
}

// checkLifeLeft gives a URL no longer a life than one of version 4. It does not say when it was signed.
func checkLifeLeft(left time.Duration) error {
	if left > maxLifetime+MaxSkew {
		return fmt.Errorf("%w: Expires must be at most a week ahead", ErrMalformedQuery)
	}
	return nil
}

func signedWithSHA1(claimed, secret, text string) bool {
	mac := hmac.New(sha1.New, []byte(secret))
	mac.Write([]byte(text))
	return hmac.Equal([]byte(claimed), base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)))
}

// amzFields returns the x-amz- headers, by their names in lower case, along with those
// that the presigner has moved into the URL. All are signed, so none can be added.
func amzFields(h http.Header, query url.Values) (map[string]string, error) {
	fields := make(map[string]string)
	for _, source := range []map[string][]string{h, query} {
		for spelling, values := range source {
			name := strings.ToLower(spelling)
			if !strings.HasPrefix(name, "x-amz-") {
				continue
			}
			value := strings.TrimSpace(strings.Join(values, ","))
			// Either would let the same text stand for other fields than the signer's.
			// The spelling is judged, since ToLower turns some other letters into those of ASCII.
			if !httpguts.ValidHeaderFieldName(spelling) || strings.Contains(value, "\n") {
				return nil, fmt.Errorf("%w: %q is not a header", ErrMalformedQuery, spelling)
			}
			if other, repeated := fields[name]; repeated && other != value {
				return nil, fmt.Errorf("%w: %s has two values", ErrMalformedQuery, name)
			}
			fields[name] = value
		}
	}
	return fields, nil
}

func signedQuery(query url.Values) string {
	var parameters []string
	for _, name := range signedParameters {
		for _, value := range query[name] {
			if value == "" {
				parameters = append(parameters, name)
			} else {
				parameters = append(parameters, name+"="+value)
			}
		}
	}
	if parameters == nil {
		return ""
	}
	return "?" + strings.Join(parameters, "&")
}
