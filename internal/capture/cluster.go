package capture

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/schema"
)

// getExtendedSchema returns the cluster's schema with what the tables need.
func (c *capture) getExtendedSchema(current *catalog) (extended *genpinv1.Schema, err error) {
	extended = c.schema
	for _, table := range current.tables {
		if extended, err = table.binding.ExtendSchema(extended); err != nil {
			return nil, err
		}
	}
	return extended, nil
}

// extendSchema adds what the tables of p need. If isSaved, the saved items are those of p, and it also ends the filter
// restrictions that earlier ones needed.
func (c *capture) extendSchema(ctx context.Context, p *plan, isSaved bool) error {
	ctx, cancel := context.WithTimeout(ctx, c.CallTimeout)
	defer cancel()
	extended, err := c.getExtendedSchema(p.catalog)
	if err != nil {
		return err
	}
	if extended, err = c.updateFilterRestrictions(ctx, extended, p, isSaved); err != nil || extended.Version == c.schema.Version {
		return err
	}
	if extended, err = c.Client.ExtendSchema(ctx, extended); err != nil {
		return err
	}
	c.schema = extended
	return nil
}

// updateFilterRestrictions returns current with the restrictions that begin or end at a new generation.
func (c *capture) updateFilterRestrictions(ctx context.Context, current *genpinv1.Schema, p *plan, isSaved bool) (*genpinv1.Schema, error) {
	missing := mapping.ListFilterRestrictions(p.listBindings())
	for _, restriction := range missing {
		restriction.Stream = c.Mapping.Name
	}
	var obsolete []*genpinv1.FilterRestriction
	for _, existing := range current.FilterRestrictions {
		if existing.Stream != c.Mapping.Name || existing.EndGeneration != 0 {
			continue
		}
		index := slices.IndexFunc(missing, func(needed *genpinv1.FilterRestriction) bool { return schema.IsSameRestriction(needed, existing) })
		if index >= 0 {
			missing = slices.Delete(missing, index, index+1)
		} else if isSaved {
			obsolete = append(obsolete, proto.CloneOf(existing))
		}
	}
	if len(missing)+len(obsolete) == 0 {
		return current, nil
	}
	generation, err := c.Client.CreateSourceMarker(ctx)
	if err != nil {
		return nil, err
	}
	for _, restriction := range missing {
		restriction.FirstGeneration = generation
	}
	for _, restriction := range obsolete {
		restriction.EndGeneration = generation
	}
	return schema.Extend(current, &genpinv1.Schema{FilterRestrictions: slices.Concat(missing, obsolete)})
}

// bindTables returns a binding of each table for one goroutine. It needs an earlier extendSchema.
func (c *capture) bindTables(current *catalog) ([]*mapping.Binding, error) {
	var bindings []*mapping.Binding
	for _, table := range current.tables {
		binding, err := mapping.Bind(table.Table, table.columns, c.logOmission)
		if err != nil {
			return nil, err
		}
		binding.SetSchema(c.schema)
		bindings = append(bindings, binding)
	}
	return bindings, mapping.ReserveKeys(bindings)
}

// completeInitialLoad reports, once, that every table has been copied.
func (c *capture) completeInitialLoad(ctx context.Context) error {
	if c.isLoadComplete {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.CallTimeout)
	defer cancel()
	isClosed, err := c.isClusterClosed(ctx)
	if err == nil && isClosed && c.OpenCluster {
		_, err = c.Client.OpenCluster(ctx)
	}
	if err != nil {
		return err
	}
	c.isLoadComplete = true
	if isClosed && !c.OpenCluster {
		c.Logger.Info("the initial copy is complete; run \"genpin open\" once every other load is")
	} else {
		c.Logger.Info("the initial copy is complete, and the cluster is open")
	}
	return nil
}

// isClusterClosed reports whether the cluster is in its initial load. A read cannot tell, because an open cluster
// may not have published yet.
func (c *capture) isClusterClosed(ctx context.Context) (bool, error) {
	// An empty extension makes the sequencer's leader apply every earlier record.
	_, extendErr := c.Client.ExtendSchema(ctx, &genpinv1.Schema{})
	status, statusErr := c.Client.GetStatusWithoutCheckpoints(ctx)
	if err := cmp.Or(extendErr, statusErr); err != nil {
		return false, err
	}
	hasLeader := false
	for _, node := range status.OutboxNodes {
		if node.OpenGeneration != 0 {
			return false, nil
		}
		hasLeader = hasLeader || node.HeadGeneration > 0 &&
			slices.ContainsFunc(node.Groups, func(group *genpinv1.GroupStatus) bool { return group.Name == "sequencer" && group.IsLeader })
	}
	if !hasLeader {
		return false, fmt.Errorf("%w: the sequencer's leader is unreachable", errTransient)
	}
	return true, nil
}
