package demo

import (
	"fmt"
	"math/rand/v2"

	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const (
	customerCount = 1000
	// activeCustomerCount customers, from customer-0 on, receive the changes, so that each changes every few seconds.
	activeCustomerCount = 10
	articlesPerTopic    = 4
)

var (
	deviceModels = []string{"aurora-12", "aurora-mini", "kestrel-5g", "nimbus-fold", "orbit-router"}
	plans        = []string{"prepaid", "basic", "family", "unlimited"}
	cities       = []string{"Lisbon", "Oslo", "Krakow", "Turin", "Lyon"}
	// Each topic is one dimension of the document vectors.
	topics = []struct{ name, advice string }{
		{"signal", "If calls drop, turn on Wi-Fi calling and reset the network settings."},
		{"battery", "If the battery drains overnight, turn off the 5G standby mode."},
		{"billing", "Instalments for the device appear on the second page of the invoice."},
		{"roaming", "Turn on data roaming and choose the network automatically when abroad."},
		{"sim", "Scan the QR code in the customer portal to move the eSIM."},
		{"repair", "Book a repair in any shop; a loan device is free for two weeks."},
	}
)

func newSchema() *genpinv1.Schema {
	return &genpinv1.Schema{
		FeatureGroups: []*genpinv1.FeatureGroupSchema{
			{Name: "account", Columns: []*genpinv1.Column{
				{Name: "churn_risk", Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT64},
				{Name: "device_model", Type: genpinv1.ColumnType_COLUMN_TYPE_STRING},
				{Name: "autopay", Type: genpinv1.ColumnType_COLUMN_TYPE_BOOL},
			}},
			{Name: "usage", Columns: []*genpinv1.Column{
				{Name: "data_gb", Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT64},
				{Name: "call_minutes", Type: genpinv1.ColumnType_COLUMN_TYPE_INT64},
				{Name: "dropped_calls", Type: genpinv1.ColumnType_COLUMN_TYPE_INT64},
			}},
		},
		Documents: &genpinv1.DocumentSchema{Dimension: uint32(len(topics)), Metric: genpinv1.Metric_METRIC_COSINE},
	}
}

// getTransaction returns the events of a step. Steps below loadStepCount create the data; later ones change it.
func getTransaction(step uint64) []*genpinv1.Event {
	random := rand.New(rand.NewPCG(step, 0))
	switch {
	case step == 0:
		return newArticles(random)
	case step < loadStepCount:
		return newCustomer(random, int(step-1))
	case random.IntN(3) == 0:
		return newDeviceChange(random, random.IntN(activeCustomerCount))
	default:
		return []*genpinv1.Event{newUsage(random, random.IntN(activeCustomerCount))}
	}
}

func newArticles(random *rand.Rand) []*genpinv1.Event {
	var events []*genpinv1.Event
	for _, model := range deviceModels {
		for topic := range topics {
			for number := range articlesPerTopic {
				id := fmt.Sprintf("%s-%s-%d", model, topics[topic].name, number)
				events = append(events, newDocument(random, id, model, topic, topics[topic].advice))
			}
		}
	}
	return events
}

func newCustomer(random *rand.Rand, customer int) []*genpinv1.Event {
	events := []*genpinv1.Event{
		newNode(getCustomerID(customer), "customer", fields{"city": structpb.NewStringValue(pickOne(random, cities))}),
		newUsage(random, customer),
	}
	for contract := range 2 - customer%2 {
		contractID, deviceID := fmt.Sprintf("contract-%d-%d", customer, contract), getDeviceID(customer, contract)
		events = append(events,
			newNode(contractID, "contract", fields{"plan": structpb.NewStringValue(pickOne(random, plans))}),
			newDevice(deviceID, pickOne(random, deviceModels)),
			newEdge(getCustomerID(customer), "has_contract", contractID),
			newEdge(contractID, "has_device", deviceID))
	}
	return append(events, newPrimaryDevice(random, customer, pickOne(random, deviceModels))...)
}

// newDeviceChange spans all three stores: a reader that mixed generations would see different models in them.
func newDeviceChange(random *rand.Rand, customer int) []*genpinv1.Event {
	model := pickOne(random, deviceModels)
	text := fmt.Sprintf("%s has received this device; signal settings were sent by SMS.", getCustomerID(customer))
	return append(newPrimaryDevice(random, customer, model), newDocument(random, "delivery-"+getCustomerID(customer), model, 0, text))
}

func newPrimaryDevice(random *rand.Rand, customer int, model string) []*genpinv1.Event {
	return []*genpinv1.Event{
		newDevice(getDeviceID(customer, 0), model),
		newFeatures(customer, "account", fields{
			"churn_risk":   structpb.NewNumberValue(float64(random.IntN(100)) / 100),
			"device_model": structpb.NewStringValue(model),
			"autopay":      structpb.NewBoolValue(customer%3 != 2),
		}),
	}
}

func newUsage(random *rand.Rand, customer int) *genpinv1.Event {
	return newFeatures(customer, "usage", fields{
		"data_gb":       structpb.NewNumberValue(float64(random.IntN(400)) / 10),
		"call_minutes":  structpb.NewNumberValue(float64(random.IntN(900))),
		"dropped_calls": structpb.NewNumberValue(float64(random.IntN(12))),
	})
}

type fields = map[string]*structpb.Value

func getCustomerID(customer int) string { return fmt.Sprintf("customer-%d", customer) }

func getDeviceID(customer, contract int) string {
	return fmt.Sprintf("device-%d-%d", customer, contract)
}

func pickOne(random *rand.Rand, values []string) string { return values[random.IntN(len(values))] }

func newFeatures(customer int, group string, values fields) *genpinv1.Event {
	put := &genpinv1.PutFeatures{EntityId: getCustomerID(customer), Group: group, Values: &structpb.Struct{Fields: values}}
	return &genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: put}}
}

func newNode(id, nodeType string, properties fields) *genpinv1.Event {
	put := &genpinv1.PutNode{Id: id, Type: nodeType, Properties: &structpb.Struct{Fields: properties}}
	return &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: put}}
}

func newDevice(id, model string) *genpinv1.Event {
	return newNode(id, "device", fields{"model": structpb.NewStringValue(model)})
}

func newEdge(sourceID, edgeType, targetID string) *genpinv1.Event {
	put := &genpinv1.PutEdge{SourceId: sourceID, Type: edgeType, TargetId: targetID}
	return &genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: put}}
}

func newDocument(random *rand.Rand, id, model string, topic int, text string) *genpinv1.Event {
	vector := make([]float32, len(topics))
	for dimension := range vector {
		vector[dimension] = random.Float32() * 0.4
	}
	vector[topic] = 1
	put := &genpinv1.PutDocument{Id: id, Text: text, Labels: []string{"model=" + model, "topic=" + topics[topic].name}, Vector: vector}
	return &genpinv1.Event{Change: &genpinv1.Event_PutDocument{PutDocument: put}}
}
