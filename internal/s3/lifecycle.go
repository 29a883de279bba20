package s3

import (
	"encoding/xml"
	"net/http"
	"time"

	"shoal/internal/fs"
	"shoal/internal/lifecycle"
	"shoal/internal/s3/meta"
)

type lifecycleDocument struct {
	XMLName xml.Name       `xml:"LifecycleConfiguration"`
	Rules   []ruleDocument `xml:"Rule"`
}

// Rules delete data, so one that is not wholly understood is refused: a filter that was
// passed over would widen it.
func (lifecycleDocument) shape() shape {
	return shape{
		"LifecycleConfiguration":         {"Rule"},
		"Rule":                           {"Filter", "ID", "Status", "Prefix", "Expiration", "AbortIncompleteMultipartUpload"},
		"Filter":                         {"Prefix", "Tag", "ObjectSizeGreaterThan", "ObjectSizeLessThan", "And"},
		"And":                            {"Prefix", "Tag", "ObjectSizeGreaterThan", "ObjectSizeLessThan"},
		"Tag":                            {"Key", "Value"},
		"Expiration":                     {"Days", "Date"},
		"AbortIncompleteMultipartUpload": {"DaysAfterInitiation"},
	}
}

// A ruleDocument is a rule as clients write it. What may be absent is a list.
type ruleDocument struct {
	ID         string
	Status     string
	Prefix     []string // the older form of a filter
	Filter     []filterDocument
	Expiration []struct {
		Days *int32
		Date *string
	}
	Abort []struct {
		Days int32 `xml:"DaysAfterInitiation"`
	} `xml:"AbortIncompleteMultipartUpload"`
}

type filterDocument struct {
	Prefix      []string
	Tags        []meta.Field `xml:"Tag"`
	LargerThan  []int64      `xml:"ObjectSizeGreaterThan"`
	SmallerThan []int64      `xml:"ObjectSizeLessThan"`
	And         []filterDocument
}

var errTwoFilters = errMalformedXML.saying("A lifecycle rule has one Filter, with all its conditions in one And.")

func (f filterDocument) parse(into *lifecycle.Rule) error {
	conditions := len(f.Prefix) + len(f.Tags) + len(f.LargerThan) + len(f.SmallerThan)
	switch {
	case len(f.And) == 1 && conditions == 0:
		return f.And[0].parse(into)
	case len(f.And) > 0:
		return errTwoFilters
	}
	into.Tags = f.Tags
	for _, prefix := range f.Prefix {
		into.Prefix = prefix
	}
	for _, size := range f.LargerThan {
		into.LargerThan = &size
	}
	for _, size := range f.SmallerThan {
		into.SmallerThan = &size
	}
	return checkTags(into.Tags, maxObjectTags, maxObjectTagBytes)
}

func (d ruleDocument) parse() (rule lifecycle.Rule, _ error) {
	rule = lifecycle.Rule{ID: d.ID, Enabled: d.Status == "Enabled"}
	switch {
	case d.Status != "Enabled" && d.Status != "Disabled":
		return rule, errMalformedXML.saying("A rule's Status is Enabled or Disabled.")
	case len(d.Prefix)+len(d.Filter) == 0:
		return rule, errMalformedXML.saying("A rule needs a Filter. An empty one selects every object.")
	case len(d.Prefix)+len(d.Filter) > 1:
		return rule, errTwoFilters
	}
	filter := filterDocument{Prefix: d.Prefix}
	if len(d.Filter) > 0 {
		filter = d.Filter[0]
	}
	if err := filter.parse(&rule); err != nil {
		return rule, err
	}
	errDays := errInvalidArgument.saying("A number of days must be positive.")
	for _, e := range d.Expiration {
		switch {
		case (e.Days == nil) == (e.Date == nil):
			return rule, errMalformedXML.saying("An Expiration has either Days or a Date.")
		case e.Date != nil:
			date, err := time.Parse(time.RFC3339, *e.Date)
			if err != nil || date.Unix() <= 0 {
				return rule, errInvalidArgument.saying("A Date must look like 2030-01-31T00:00:00Z.")
			}
			rule.Date = date.UTC()
		case *e.Days <= 0:
			return rule, errDays
		default:
			rule.Days = int(*e.Days)
		}
	}
	for _, a := range d.Abort {
		if a.Days <= 0 {
			return rule, errDays
		}
		rule.UploadDays = int(a.Days)
	}
	return rule, nil
}

func (r *request) putLifecycle() error {
	var configuration lifecycleDocument
	if err := r.readChecksummedDocument(&configuration); err != nil {
		return err
	}
	if len(configuration.Rules) == 0 {
		return errMalformedXML.saying("A lifecycle configuration needs a Rule.")
	}
	var rules lifecycle.Rules
	for _, d := range configuration.Rules {
		rule, err := d.parse()
		if err != nil {
			return err
		}
		rules = append(rules, rule)
	}
	encoded, err := rules.Encode()
	if err != nil {
		return err
	}
	defer r.rules.clear()
	if err := r.fs.SetSetting(r.ctx, r.caller, r.bucket, fs.Lifecycle, encoded); err != nil {
		return err
	}
	return r.respond(http.StatusOK)
}

func (r *request) deleteLifecycle() error {
	defer r.rules.clear()
	return r.clearSetting(fs.Lifecycle)
}

func (r *request) getLifecycle() error {
	encoded, err := r.fs.Setting(r.ctx, r.caller, r.bucket, fs.Lifecycle)
	if err != nil {
		return err
	}
	if len(encoded) == 0 {
		return errNoLifecycle
	}
	rules, err := lifecycle.Decode(encoded)
	if err != nil {
		return err
	}
	d := newDocument("LifecycleConfiguration")
	for _, rule := range rules {
		d.rule(rule)
	}
	return r.reply(d)
}

func (d *document) rule(rule lifecycle.Rule) {
	d.open("Rule")
	d.optional("ID", rule.ID)
	d.filter(rule)
	if rule.Enabled {
		d.text("Status", "Enabled")
	} else {
		d.text("Status", "Disabled")
	}
	if rule.ExpiresObjects() {
		d.open("Expiration")
		if rule.Days > 0 {
			d.number("Days", int64(rule.Days))
		} else {
			d.text("Date", rule.Date.Format(time.RFC3339))
		}
		d.close("Expiration")
	}
	if rule.UploadDays > 0 {
		d.open("AbortIncompleteMultipartUpload")
		d.number("DaysAfterInitiation", int64(rule.UploadDays))
		d.close("AbortIncompleteMultipartUpload")
	}
	d.close("Rule")
}

func (d *document) filter(rule lifecycle.Rule) {
	d.open("Filter")
	defer d.close("Filter")
	conditions := len(rule.Tags)
	for _, has := range []bool{rule.Prefix != "", rule.LargerThan != nil, rule.SmallerThan != nil} {
		if has {
			conditions++
		}
	}
	if conditions > 1 {
		d.open("And")
		defer d.close("And")
	}
	if rule.Prefix != "" || conditions == 0 {
		d.text("Prefix", rule.Prefix)
	}
	d.tags(rule.Tags)
	if rule.LargerThan != nil {
		d.number("ObjectSizeGreaterThan", *rule.LargerThan)
	}
	if rule.SmallerThan != nil {
		d.number("ObjectSizeLessThan", *rule.SmallerThan)
	}
}
