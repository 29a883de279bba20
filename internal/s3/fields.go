package s3

import (
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// A field is a header or a query parameter. No request may succeed without what one of its fields
// asks for. So every request passes checkFields before its operation runs, and a field that the
// table does not have is refused, in case S3 has since given it a meaning.

// A fieldRule says what becomes of a field. The zero rule refuses it.
type fieldRule struct {
	// honouredBy names the operations that do what the field asks. The others refuse it.
	honouredBy []string
	// meansNothingElsewhere lets the other operations pass over the field, as Amazon's do.
	// Some clients repeat an object's description in every request of an upload.
	meansNothingElsewhere bool
	// alwaysHolds says that the field asks nothing of any operation which is not so already.
	alwaysHolds bool
	// values, unless nil, are the only ones that are implemented.
	values []string
	// isValid, unless nil, makes the field a condition. A change is refused unless the value is valid,
	// since a script that has failed to learn a value sends an empty one. Other empty fields count as absent.
	isValid func(string) bool
	// repeats says that the operations read all its values, and not only the first.
	repeats bool
}

var (
	objectReads  = []string{"GetObject", "HeadObject"}
	objectMakers = []string{"PutObject", "CopyObject", "CreateMultipartUpload"}
	replacements = []string{"PutObject", "CopyObject", "CompleteMultipartUpload"}
	copies       = []string{"CopyObject", "UploadPartCopy"}
	keyListings  = []string{"ListObjects", "ListObjectsV2", "ListObjectVersions"}
	listings     = with(keyListings, "ListMultipartUploads")
	judgedReads  = with(objectReads, "GetObjectAttributes")
	judged       = with(judgedReads, replacements...)
	bodyReaders  = []string{
		"PutObject", "UploadPart", "CompleteMultipartUpload", "DeleteObjects", "CreateBucket",
		"PutObjectTagging", "PutBucketTagging", "PutBucketLifecycleConfiguration", "PutObjectAcl", "PutBucketAcl",
	}
)

func only(names ...string) []string                { return names }
func with(names []string, more ...string) []string { return slices.Concat(names, more) }

var keptWithObject = fieldRule{honouredBy: objectMakers, meansNothingElsewhere: true, repeats: true}

// fieldRules has headers by their canonical names, and parameters after a "?". A final "*" stands for any rest.
var fieldRules = map[string]fieldRule{
	// Conditions.
	"If-Match":                              {honouredBy: with(judged, "CreateMultipartUpload", "DeleteObject"), isValid: isETagList},
	"If-None-Match":                         {honouredBy: with(judged, "CreateMultipartUpload"), isValid: isETagList},
	"If-Unmodified-Since":                   {honouredBy: judged, isValid: isDate},
	"If-Modified-Since":                     {honouredBy: judgedReads, isValid: isDate},
	"If-Range":                              {honouredBy: objectReads, isValid: isGiven},
	"X-Amz-If-Match-Last-Modified-Time":     {honouredBy: only("DeleteObject"), isValid: isDate},
	"X-Amz-If-Match-Size":                   {honouredBy: only("DeleteObject"), isValid: isSize},
	"X-Amz-If-Match-Initiated-Time":         {isValid: isDate},
	"X-Amz-Copy-Source-If-Match":            {honouredBy: copies, isValid: isETagList},
	"X-Amz-Copy-Source-If-None-Match":       {honouredBy: copies, isValid: isETagList},
	"X-Amz-Copy-Source-If-Modified-Since":   {honouredBy: copies, isValid: isDate},
	"X-Amz-Copy-Source-If-Unmodified-Since": {honouredBy: copies, isValid: isDate},
	"X-Amz-Mp-Object-Size":                  {honouredBy: only("CompleteMultipartUpload"), isValid: isSize},
	"X-Amz-Expected-Bucket-Owner":           {isValid: isGiven},
	"X-Amz-Source-Expected-Bucket-Owner":    {isValid: isGiven},

	// Which bytes are meant.
	"Range":                    {honouredBy: objectReads},
	"Content-Range":            {},
	"X-Amz-Write-Offset-Bytes": {isValid: isSize},
	"X-Amz-Copy-Source":        {honouredBy: copies},
	"X-Amz-Copy-Source-Range":  {honouredBy: only("UploadPartCopy"), isValid: isGiven},
	"?partNumber":              {honouredBy: with(objectReads, "UploadPart", "UploadPartCopy"), isValid: isGiven},
	"?versionId": {honouredBy: with(judgedReads,
		"DeleteObject", "GetObjectAcl", "PutObjectAcl", "GetObjectTagging", "PutObjectTagging", "DeleteObjectTagging")},

	// Checksums.
	"Content-Md5":                  {honouredBy: bodyReaders, meansNothingElsewhere: true},
	"X-Amz-Checksum-*":             {honouredBy: bodyReaders},
	"X-Amz-Trailer":                {honouredBy: bodyReaders},
	"X-Amz-Decoded-Content-Length": {honouredBy: bodyReaders, meansNothingElsewhere: true},
	"X-Amz-Sdk-Checksum-Algorithm": {honouredBy: bodyReaders, meansNothingElsewhere: true},
	"X-Amz-Checksum-Algorithm":     {honouredBy: only("CopyObject", "CreateMultipartUpload"), meansNothingElsewhere: true},
	"X-Amz-Checksum-Type":          {honouredBy: only("CreateMultipartUpload", "CompleteMultipartUpload"), meansNothingElsewhere: true},
	"X-Amz-Checksum-Mode":          {honouredBy: objectReads, meansNothingElsewhere: true},

	// What is kept with an object.
	"Cache-Control":            keptWithObject,
	"Content-Disposition":      keptWithObject,
	"Content-Encoding":         keptWithObject,
	"Content-Language":         keptWithObject,
	"Content-Type":             keptWithObject,
	"Expires":                  keptWithObject,
	"X-Amz-Meta-*":             keptWithObject,
	"X-Amz-Tagging":            {honouredBy: objectMakers, meansNothingElsewhere: true},
	"X-Amz-Metadata-Directive": {honouredBy: only("CopyObject"), meansNothingElsewhere: true},
	"X-Amz-Tagging-Directive":  {honouredBy: only("CopyObject"), meansNothingElsewhere: true},
	"X-Amz-Acl": {
		honouredBy: with(objectMakers, "CreateBucket", "PutBucketAcl", "PutObjectAcl"), meansNothingElsewhere: true,
		values: only("private", "bucket-owner-full-control", publicRead),
	},

	// What an answer is to show.
	"?prefix":                       {honouredBy: with(listings, "ListBuckets")},
	"?delimiter":                    {honouredBy: listings},
	"?encoding-type":                {honouredBy: listings},
	"?max-keys":                     {honouredBy: keyListings},
	"?list-type":                    {honouredBy: only("ListObjects", "ListObjectsV2"), values: only("1", "2")},
	"?marker":                       {honouredBy: only("ListObjects")},
	"?start-after":                  {honouredBy: only("ListObjectsV2")},
	"?fetch-owner":                  {honouredBy: keyListings, values: only("true", "false")},
	"?continuation-token":           {honouredBy: only("ListObjectsV2", "ListBuckets")},
	"?key-marker":                   {honouredBy: only("ListObjectVersions", "ListMultipartUploads")},
	"?version-id-marker":            {honouredBy: only("ListObjectVersions")},
	"?upload-id-marker":             {honouredBy: only("ListMultipartUploads")},
	"?max-uploads":                  {honouredBy: only("ListMultipartUploads")},
	"?part-number-marker":           {honouredBy: only("ListParts")},
	"?max-parts":                    {honouredBy: only("ListParts")},
	"?max-buckets":                  {honouredBy: only("ListBuckets")},
	"?bucket-region":                {honouredBy: only("ListBuckets")},
	"?response-cache-control":       {honouredBy: objectReads},
	"?response-content-disposition": {honouredBy: objectReads},
	"?response-content-encoding":    {honouredBy: objectReads},
	"?response-content-language":    {honouredBy: objectReads},
	"?response-content-type":        {honouredBy: objectReads},
	"?response-expires":             {honouredBy: objectReads},
	"X-Amz-Object-Attributes":       {honouredBy: only("GetObjectAttributes"), repeats: true},
	"X-Amz-Part-Number-Marker":      {honouredBy: only("GetObjectAttributes")},
	"X-Amz-Max-Parts":               {honouredBy: only("GetObjectAttributes")},

	// Features that Shoal lacks, with the values that ask for none of them.
	"X-Amz-Storage-Class":                          {alwaysHolds: true, values: only(storageClass)},
	"X-Amz-Object-Ownership":                       {alwaysHolds: true, values: only("BucketOwnerEnforced")},
	"X-Amz-Bucket-Object-Lock-Enabled":             {alwaysHolds: true, values: only("false")},
	"X-Amz-Bucket-Namespace":                       {alwaysHolds: true, values: only("global")},
	"X-Amz-Optional-Object-Attributes":             {alwaysHolds: true, values: only("RestoreStatus")}, // Nothing is archived.
	"X-Amz-Transition-Default-Minimum-Object-Size": {alwaysHolds: true},                                // No rule has a transition.
	"X-Amz-Bypass-Governance-Retention":            {alwaysHolds: true},                                // Nothing is retained.
	"X-Amz-Request-Payer":                          {alwaysHolds: true},                                // Nobody is charged.
	"X-Amz-Object-Annotation-Directive":            {alwaysHolds: true},                                // No object has annotations.
	"X-Amz-Mfa":                                    {},
	"X-Amz-Grant-*":                                {},
	"X-Amz-Object-Lock-*":                          {},
	"X-Amz-Security-Token":                         {},
	"X-Amz-Server-Side-*":                          {},
	"X-Amz-Copy-Source-Server-Side-*":              {},
	"X-Amz-Website-Redirect-Location":              {},

	// Extensions of other servers' listings. Their clients send them to any server, and accept a plain listing.
	"?metadata":        {honouredBy: keyListings}, // MinIO
	"?unsorted":        {honouredBy: keyListings}, // MinIO
	"?allow-unordered": {honouredBy: keyListings}, // Ceph

	// The signature, which has been verified. Version 2 repeats two signed headers in the URL.
	"X-Amz-Algorithm":      {alwaysHolds: true},
	"X-Amz-Content-Sha256": {alwaysHolds: true, repeats: true},
	"X-Amz-Credential":     {alwaysHolds: true},
	"X-Amz-Date":           {alwaysHolds: true},
	"X-Amz-Expires":        {alwaysHolds: true},
	"X-Amz-Signature":      {alwaysHolds: true},
	"X-Amz-Signedheaders":  {alwaysHolds: true},
	"?AWSAccessKeyId":      {alwaysHolds: true},
	"?Expires":             {alwaysHolds: true},
	"?Signature":           {alwaysHolds: true},
	"?content-md5":         {alwaysHolds: true},
	"?content-type":        {alwaysHolds: true},

	// What clients say about themselves.
	"X-Amz-Api-Version": {alwaysHolds: true}, // the SDK for C++
	"X-Amz-Te":          {alwaysHolds: true}, // the SDK for Java, which can take an MD5 after a body
	"X-Amz-User-Agent":  {alwaysHolds: true}, // the SDKs for JavaScript and Rust
	"X-Amz-Cf-Id":       {alwaysHolds: true}, // CloudFront
}

// wildFields are the names in fieldRules that end in "*", the longest first.
var wildFields = func() (names []string) {
	for name := range fieldRules {
		if strings.HasSuffix(name, "*") {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b string) int { return len(b) - len(a) })
	return names
}()

// ruleOf finds a field's own rule, or else that of its longest prefix.
// Anybody may send a long name, so it reads the name only once.
func ruleOf(field string) (_ fieldRule, isKnown bool) {
	if rule, isKnown := fieldRules[field]; isKnown {
		return rule, true
	}
	for _, wild := range wildFields {
		if strings.HasPrefix(field, strings.TrimSuffix(wild, "*")) {
			return fieldRules[wild], true
		}
	}
	return fieldRule{}, false
}

// checkFields refuses a request that asks for anything which its operation would not do.
func (r *request) checkFields() error {
	for name, values := range r.http.Header {
		// HTTP's other headers, and those that proxies add, ask nothing of an operation.
		_, isListed := fieldRules[name]
		if !isListed && !strings.HasPrefix(name, "X-Amz-") && !strings.HasPrefix(name, "If-") {
			continue
		}
		if err := r.checkField(name, values); err != nil {
			return err
		}
	}
	for name, values := range r.query {
		if err := r.checkParameter(name, values); err != nil {
			return err
		}
	}
	return checkVersion(r.query.Get("versionId"))
}

func (r *request) checkParameter(name string, values []string) error {
	_, isListed := fieldRules["?"+name]
	switch {
	case name == r.subresource:
		return nil
	case name == "x-id" && values[0] != r.apiName(): // Some SDKs name the operation that they mean.
		return errInvalidRequest.saying("The request is meant as %.64s, but reads as %s. Put the bucket in the path, not in the host name.", values[0], r.apiName())
	case strings.HasPrefix(strings.ToLower(name), "x-amz-") && !httpguts.ValidHeaderFieldName(name):
		return errInvalidArgument.saying("%.64q cannot be the name of a header.", name)
	case strings.HasPrefix(name, "x-") || strings.HasPrefix(name, "X-"):
		return nil // S3 leaves these to its users, except x-amz-*, which have been checked as headers.
	case !isListed && slices.Contains(objectReads, r.operation.name):
		return nil // Links to objects have parameters that are meant for caches.
	}
	return r.checkField("?"+name, values)
}

func (r *request) checkField(field string, values []string) error {
	rule, isKnown := ruleOf(field)
	name, isParameter := strings.CutPrefix(field, "?")
	value := values[0]
	guardsChange := rule.isValid != nil && r.isChange()
	isAccepted := rule.alwaysHolds || rule.meansNothingElsewhere || slices.Contains(rule.honouredBy, r.apiName())
	switch {
	case !rule.repeats && slices.ContainsFunc(values, func(other string) bool { return other != value }):
		return errInvalidArgument.saying("%s has more than one value.", name)
	case isKnown && value == "" && !guardsChange:
		return nil
	case isKnown && isParameter && !isAccepted:
		return errInvalidArgument.saying("%s has no parameter %s.", r.apiName(), name)
	case !isAccepted:
		return errNotImplemented.saying("%s is not implemented for %s.", name, r.apiName())
	case rule.values != nil && !containsFold(rule.values, value):
		return errNotImplemented.saying("%s is implemented only as %s.", name, strings.Join(rule.values, " or "))
	case guardsChange && !rule.isValid(value):
		return errBadCondition(name)
	}
	return nil
}

func errBadCondition(name string) error {
	return errInvalidArgument.saying("%s is empty or malformed.", name)
}

// apiName is the operation's name in S3's reference, where the two forms of listing are two operations.
func (r *request) apiName() string {
	if r.pagesByToken() {
		return "ListObjectsV2"
	}
	return r.operation.name
}

func (r *request) isChange() bool {
	return r.http.Method != http.MethodGet && r.http.Method != http.MethodHead
}

// lowerHoistedHeaders puts back the headers that a presigner moved into the URL.
func (r *request) lowerHoistedHeaders() {
	for name, values := range r.query {
		name = http.CanonicalHeaderKey(name)
		if strings.HasPrefix(name, "X-Amz-") && !slices.Equal(r.http.Header[name], values) {
			r.http.Header[name] = slices.Concat(r.http.Header[name], values)
		}
	}
	// The JavaScript SDK presigns a PUT before it has the body, with the checksum of none.
	const crc32OfNothing = "AAAAAA=="
	if r.query.Get("x-amz-checksum-crc32") == crc32OfNothing {
		r.http.Header.Del("X-Amz-Checksum-Crc32")
		r.http.Header.Del(sdkAlgorithmHeader)
	}
}

func containsFold(list []string, s string) bool {
	return slices.ContainsFunc(list, func(item string) bool { return strings.EqualFold(item, s) })
}

// nullVersion is the only version that an object has.
const nullVersion = "null"

func checkVersion(id string) error {
	if id != "" && id != nullVersion {
		return errInvalidArgument.saying("Invalid version id: buckets are not versioned.")
	}
	return nil
}
