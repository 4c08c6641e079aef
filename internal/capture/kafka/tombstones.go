package kafka

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// configurationInterval spaces the reads of the topics' configurations, and so the checkpoints of an idle stream.
	configurationInterval = 10 * time.Second

	policySetting    = "cleanup.policy"
	retentionSetting = "delete.retention.ms"
)

// tombstoneRetention is the time in milliseconds for which a topic keeps a tombstone at least.
type tombstoneRetention int64

const (
	unknownRetention tombstoneRetention = 0
	// unlimitedRetention is that of a topic without compaction.
	unlimitedRetention tombstoneRetention = math.MaxInt64
)

// tombstoneGuard proves that no unread tombstone of a topic has expired. Kafka leaves the same gap of offsets for an
// expired tombstone as for a record that a later one has replaced, so only the tombstone's age tells them apart.
type tombstoneGuard struct {
	// ReadTime, in Unix milliseconds, precedes the start of the retention of each unread tombstone that deletes an item.
	ReadTime int64 `json:"read_time,omitzero"`
	// Retention is the lowest that has been seen since ReadTime. Raising the setting brings no tombstone back.
	Retention tombstoneRetention `json:"retention,omitzero"`
}

func (g *tombstoneGuard) observeRetention(current tombstoneRetention) {
	if current != unknownRetention && (g.Retention == unknownRetention || current < g.Retention) {
		g.Retention = current
	}
}

// checkGap returns an error unless the missing record that origin names was no tombstone, or deleted nothing.
func (g *tombstoneGuard) checkGap(origin string, now time.Time) error {
	// The other half is for the skew of clocks, and for the duration of a pass of Kafka's log cleaner.
	switch age := now.UnixMilli() - g.ReadTime; {
	case g.Retention == unknownRetention:
		return fmt.Errorf("the record at %s is missing, and capture cannot tell whether it was a tombstone that has "+
			"expired; allow its user DescribeConfigs on the topic", origin)
	case age >= int64(g.Retention/2):
		return &permanentError{fmt.Errorf("compaction has removed the record at %s, which may have been a tombstone: "+
			"capture last caught up at %s, and must do so within half of %s, which was %d%s", origin,
			time.UnixMilli(g.ReadTime).UTC().Format(time.RFC3339), retentionSetting, g.Retention, startOverRemedy)}
	}
	return nil
}

// describeRetentions returns the retention of each topic.
func (l *barrierLister) describeRetentions(ctx context.Context) ([]tombstoneRetention, error) {
	request := kmsg.NewPtrDescribeConfigsRequest()
	for _, name := range l.names {
		request.Resources = append(request.Resources, kmsg.DescribeConfigsRequestResource{
			ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name,
			ConfigNames: []string{policySetting, retentionSetting},
		})
	}
	retentions := make([]tombstoneRetention, len(l.names))
	response, err := request.RequestWith(ctx, l.getRequestor())
	if err != nil && isTransient(err) {
		return nil, fmt.Errorf("describe the configuration of the topics: %w", err)
	}
	if err != nil {
		return retentions, nil //nolint:nilerr // A service with Kafka's protocol may lack the request.
	}
	for _, resource := range response.Resources {
		if index := slices.Index(l.names, resource.ResourceName); index >= 0 && kerr.ErrorForCode(resource.ErrorCode) == nil {
			retentions[index] = parseRetention(resource.Configs)
		}
	}
	return retentions, nil
}

func parseRetention(settings []kmsg.DescribeConfigsResponseResourceConfig) tombstoneRetention {
	valueByName := map[string]string{}
	for _, setting := range settings {
		if setting.Value != nil {
			valueByName[setting.Name] = *setting.Value
		}
	}
	if policy, isKnown := valueByName[policySetting]; isKnown && !strings.Contains(policy, "compact") {
		return unlimitedRetention
	}
	milliseconds, err := strconv.ParseInt(valueByName[retentionSetting], 10, 64)
	if err != nil {
		return unknownRetention
	}
	return tombstoneRetention(max(milliseconds, 1))
}
