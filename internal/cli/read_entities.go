package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/pflag"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// entityFlags name the entities of a read otherwise than by the argument ID.
type entityFlags struct {
	keyText string
	// key is set by completeFeatureQuery, if keyText is.
	key      *genpinv1.UniqueKey
	otherIDs []string
	hops     []uint
}

func (f *entityFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.keyText, "key", "", "NAME=VALUE: instead of ID, the entity that this unique key names")
	flags.StringArrayVar(&f.otherIDs, "features-of", nil, "also read the features of this id; can be repeated")
	flags.UintSliceVar(&f.hops, "features-at-hop", nil, "also read the features of the nodes at these hops of the walk")
}

// completeFeatureQuery sets the entities of query. id is empty if the command has no argument.
func (f *entityFlags) completeFeatureQuery(query *genpinv1.FeatureQuery, id string) error {
	if f.keyText != "" {
		name, value, hasValue := strings.Cut(f.keyText, "=")
		switch {
		case !hasValue:
			return fmt.Errorf("--key %q must have the form NAME=VALUE", f.keyText)
		case id != "":
			return errors.New("expected only one of ID and --key")
		}
		f.key = &genpinv1.UniqueKey{Name: name, Value: value}
		query.Entities = append(query.Entities, &genpinv1.EntityReference{Key: f.key})
	}
	for _, otherID := range f.otherIDs {
		query.Entities = append(query.Entities, &genpinv1.EntityReference{Id: otherID})
	}
	for _, hop := range f.hops {
		query.Entities = append(query.Entities, &genpinv1.EntityReference{WalkHop: new(convertHop(hop))})
	}
	if len(query.Entities) == 0 {
		query.EntityId = id
	} else if id != "" {
		query.Entities = append(query.Entities, &genpinv1.EntityReference{Id: id})
	}
	return nil
}

// convertHop returns hop, or for a larger number one that is also out of range for the gateway.
func convertHop(hop uint) uint32 { return uint32(min(hop, 1<<31)) }

// completeWalkQuery sets the start of query, unless it has one. It follows completeFeatureQuery.
func (f *entityFlags) completeWalkQuery(query *genpinv1.WalkQuery, id string) {
	query.StartNodeId = cmp.Or(query.StartNodeId, id)
	if query.StartNodeId == "" {
		query.StartKey = f.key
	}
}

func writeKeys(writer io.Writer, keys []*genpinv1.ResolvedKey) {
	for _, key := range keys {
		outcome := "does not exist"
		if key.EntityId != "" {
			outcome = "names " + quoteIfUnsafe(key.EntityId)
		}
		fmt.Fprintf(writer, "key %s=%s %s\n", quoteIfUnsafe(key.Name), quoteIfUnsafe(key.Value), outcome)
	}
}

// writeFeatures prints groups under a heading for each entity.
func writeFeatures(writer io.Writer, query *genpinv1.FeatureQuery, groups []*genpinv1.FeatureGroup) {
	if len(query.Entities) == 0 {
		writeHeading(writer, "features of "+quoteIfUnsafe(query.EntityId), len(groups))
	} else if len(groups) == 0 {
		writeHeading(writer, "features", 0)
	}
	previousID := ""
	for _, group := range groups {
		if group.EntityId != previousID {
			writeHeading(writer, "features of "+quoteIfUnsafe(group.EntityId), len(groups))
			previousID = group.EntityId
		}
		fmt.Fprintf(writer, "  %s\t%s\n", group.Name, formatFields(group.Values))
	}
}
