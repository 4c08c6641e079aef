package source

import (
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// The properties of documents, if the profile has DocumentProperties.
const (
	LanguageName  = "language"
	PublishedName = "published"
)

const (
	// A document is published on one of dayCount days. A query selects one of rangeCount ranges of rangeDayCount days.
	dayCount      = 730
	rangeCount    = 10
	rangeDayCount = 365
	rangeDayStep  = 40

	// summaryCategory replaces the category of own documents, which are about no device.
	summaryCategory = "summary"
)

var (
	languages = [...]string{"de", "en", "fr"}
	dates     = listDates()
	// propertyPredicates is indexed by getCustomerLanguage and getCustomerRange.
	propertyPredicates = buildPropertyPredicates()
)

func listDates() (dates [dayCount]string) {
	for day := range dates {
		dates[day] = time.Date(2025, time.January, 1+day, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
	}
	return dates
}

func getCustomerLanguage(customer uint32) int { return int(customer) % len(languages) }

func getCustomerRange(customer uint32) int { return int(customer) % rangeCount }

// drawProperties completes the document with the given key. An own document is in its owner's language.
func (d *Document) drawProperties(key Key, random *Random) {
	d.day = uint16(random.IntN(dayCount))
	d.language = uint8(random.IntN(len(languages)))
	if key.Kind() == KindOwnDocument {
		d.language = uint8(getCustomerLanguage(key.Index()))
		d.isSummary = true
		d.Labels[0] = "category=" + summaryCategory
	}
	d.Language = languages[d.language]
	d.Published = dates[d.day]
}

// buildProperties returns nil if the profile's documents have none.
func (d *Document) buildProperties() *structpb.Struct {
	if d.Language == "" {
		return nil
	}
	return &structpb.Struct{Fields: map[string]*structpb.Value{
		LanguageName:  structpb.NewStringValue(d.Language),
		PublishedName: structpb.NewStringValue(d.Published),
	}}
}

func buildPropertyPredicates() (predicates [len(languages)][rangeCount]*genpinv1.Predicate) {
	const equal = genpinv1.Operator_OPERATOR_EQUAL
	compareDate := func(operator genpinv1.Operator, day int) *genpinv1.Predicate {
		return &genpinv1.Predicate{
			Property: PublishedName, Operator: operator, Type: genpinv1.ValueType_VALUE_TYPE_TIME,
			Values: []string{dates[day]},
		}
	}
	isSummary := &genpinv1.Predicate{Label: "category", Operator: equal, Values: []string{summaryCategory}}
	for language := range predicates {
		for index := range rangeCount {
			predicates[language][index] = &genpinv1.Predicate{AllOf: []*genpinv1.Predicate{
				{AnyOf: []*genpinv1.Predicate{hasWalkModel, isSummary}},
				{Property: LanguageName, Operator: equal, Values: []string{languages[language]}},
				compareDate(genpinv1.Operator_OPERATOR_AT_LEAST, index*rangeDayStep),
				compareDate(genpinv1.Operator_OPERATOR_LESS_THAN, index*rangeDayStep+rangeDayCount),
			}}
		}
	}
	return predicates
}

// matchesProperties reports whether the document has the language and a date that the queries of customer select.
func (a Attributes) matchesProperties(customer uint32) bool {
	daysInRange := int(a.day) - getCustomerRange(customer)*rangeDayStep
	return int(a.language) == getCustomerLanguage(customer) && daysInRange >= 0 && daysInRange < rangeDayCount
}
