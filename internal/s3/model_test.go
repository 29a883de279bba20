package s3

import (
	"errors"
	"net/http"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// fill gives a value to a member of an operation's input, unless that belongs in the body.
func fill(member reflect.Value) {
	switch member.Interface().(type) {
	case *string:
		member.Set(reflect.ValueOf(new("text")))
	case *bool, *int32, *int64, *time.Time:
		member.Set(reflect.New(member.Type().Elem()))
	case map[string]string:
		member.Set(reflect.ValueOf(map[string]string{"name": "text"}))
	}
	valuesOf := func(enum reflect.Type) reflect.Value { return reflect.Zero(enum).MethodByName("Values").Call(nil)[0] }
	if member.Kind() == reflect.String {
		member.Set(valuesOf(member.Type()).Index(0))
	}
	if member.Kind() == reflect.Slice && member.Type().Elem().Kind() == reflect.String {
		member.Set(valuesOf(member.Type().Elem()))
	}
}

// requestsOfTheSDK returns what the SDK sends for each of S3's operations, with every header and parameter set.
func requestsOfTheSDK(t *testing.T) map[string]*http.Request {
	var sent *http.Request
	client := reflect.ValueOf(awss3.New(awss3.Options{
		BaseEndpoint: new("http://localhost"), UsePathStyle: true, Region: defaultRegion, Retryer: aws.NopRetryer{},
		DisableS3ExpressSessionAuth: new(true),
		HTTPClient: smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
			sent = r
			return nil, errors.New("it is not sent")
		}),
		APIOptions: []func(*middleware.Stack) error{func(s *middleware.Stack) error {
			_, _ = s.Initialize.Remove("OperationInputValidation") // Not every operation has it.
			return nil
		}},
	}))
	requests := map[string]*http.Request{}
	for method, call := range client.Methods() {
		if method.Name == "Options" {
			continue
		}
		input := reflect.New(call.Type().In(1).Elem())
		for _, member := range input.Elem().Fields() {
			if member.CanSet() {
				fill(member)
			}
		}
		sent = nil
		results := call.Call([]reflect.Value{reflect.ValueOf(t.Context()), input})
		if sent == nil {
			t.Fatalf("%s made no request: %v", method.Name, results[1])
		}
		requests[method.Name] = sent
	}
	return requests
}

// A newer SDK that brings a new field fails this test, until the table says what becomes of the field.
func TestTheTableDecidesEveryFieldOfTheSDK(t *testing.T) {
	requests := requestsOfTheSDK(t)
	reached := map[*operation]bool{}
	for name, sent := range requests {
		r := &request{handler: &handler{}, http: sent}
		if err := r.parseTarget(); err != nil {
			t.Fatal(name, err)
		}
		r.subresource = r.findSubresource()
		r.operation = r.route()
		if r.apiName() != name {
			if r.operation != unsupported && r.checkFields() == nil {
				t.Errorf("%s is served as %s", name, r.apiName())
			}
			continue
		}
		reached[r.operation] = true
		var fields []string
		for header := range sent.Header {
			fields = append(fields, http.CanonicalHeaderKey(header))
		}
		for parameter := range r.query {
			fields = append(fields, "?"+parameter)
		}
		notInTheModel := []string{"Accept-Encoding", "Amz-Sdk-Invocation-Id", "Amz-Sdk-Request", "Content-Type", "User-Agent", "?x-id", "?" + r.subresource}
		for _, field := range fields {
			switch rule, isKnown := ruleOf(field); {
			case slices.Contains(notInTheModel, field):
			case !isKnown:
				t.Errorf("%s has %s, and the table has not", name, field)
			case rule.meansNothingElsewhere && !slices.Contains(rule.honouredBy, name):
				t.Errorf("%s passes over %s", name, field)
			}
		}
	}
	for _, op := range operations {
		if !reached[op] {
			t.Errorf("the SDK has no %s", op.name)
		}
	}
	for field, rule := range fieldRules {
		for _, name := range rule.honouredBy {
			if requests[name] == nil {
				t.Errorf("the rule for %s names %s, which is no operation", field, name)
			}
		}
	}
}
