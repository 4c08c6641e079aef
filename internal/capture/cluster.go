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

// CheckSchema fetches the cluster's schema, and verifies without a change that it can be extended for bindings.
func (s *Sink) CheckSchema(ctx context.Context, bindings []*mapping.Binding) (err error) {
	ctx, cancel := context.WithTimeout(ctx, s.CallTimeout)
	defer cancel()
	if s.schema, err = s.Client.GetOutboxSchema(ctx); err != nil {
		return fmt.Errorf("connect to the genpin cluster: %w", err)
	}
	_, err = s.getExtendedSchema(bindings)
	return err
}

// getExtendedSchema returns the cluster's schema with what bindings need.
func (s *Sink) getExtendedSchema(bindings []*mapping.Binding) (extended *genpinv1.Schema, err error) {
	extended = s.schema
	for _, binding := range bindings {
		if extended, err = binding.ExtendSchema(extended); err != nil {
			return nil, err
		}
	}
	return extended, nil
}

// ExtendSchema adds what bindings need. If isSaved, the saved items are those of bindings, and it also ends the filter
// restrictions that earlier ones needed. It needs an earlier CheckSchema.
func (s *Sink) ExtendSchema(ctx context.Context, bindings []*mapping.Binding, isSaved bool) error {
	ctx, cancel := context.WithTimeout(ctx, s.CallTimeout)
	defer cancel()
	extended, err := s.getExtendedSchema(bindings)
	if err != nil {
		return err
	}
	extended, err = s.updateFilterRestrictions(ctx, extended, bindings, isSaved)
	if err != nil || extended.Version == s.schema.Version {
		return err
	}
	if extended, err = s.Client.ExtendSchema(ctx, extended); err != nil {
		return err
	}
	s.schema = extended
	return nil
}

// updateFilterRestrictions returns current with the restrictions that begin or end at a new generation.
func (s *Sink) updateFilterRestrictions(
	ctx context.Context, current *genpinv1.Schema, bindings []*mapping.Binding, isSaved bool,
) (*genpinv1.Schema, error) {
	missing := mapping.ListFilterRestrictions(bindings)
	for _, restriction := range missing {
		restriction.Stream = s.Mapping.Name
	}
	var obsolete []*genpinv1.FilterRestriction
	for _, existing := range current.FilterRestrictions {
		if existing.Stream != s.Mapping.Name || existing.EndGeneration != 0 {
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
	generation, err := s.Client.CreateSourceMarker(ctx)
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

// BindTables returns a binding of each table of the mapping for one goroutine. columns has the columns of the table at
// the same index. It needs an earlier ExtendSchema, and is safe for concurrent use.
func (s *Sink) BindTables(columns [][]mapping.Column) ([]*mapping.Binding, error) {
	var bindings []*mapping.Binding
	for index, table := range s.Mapping.Tables {
		binding, err := mapping.Bind(table, columns[index], s.LogInvalidValue)
		if err != nil {
			return nil, err
		}
		binding.SetSchema(s.schema)
		bindings = append(bindings, binding)
	}
	return bindings, mapping.ReserveKeys(bindings)
}

// CompleteInitialLoad reports, once, that every table has been copied.
func (s *Sink) CompleteInitialLoad(ctx context.Context) error {
	if s.isLoadComplete {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.CallTimeout)
	defer cancel()
	isClosed, err := s.isClusterClosed(ctx)
	if err == nil && isClosed && s.OpenCluster {
		_, err = s.Client.OpenCluster(ctx)
	}
	if err != nil {
		return err
	}
	s.isLoadComplete = true
	if isClosed && !s.OpenCluster {
		s.Logger.Info("the initial copy is complete; run \"genpin open\" once every other load is")
	} else {
		s.Logger.Info("the initial copy is complete, and the cluster is open")
	}
	return nil
}

// isClusterClosed reports whether the cluster is in its initial load. A read cannot tell, because an open cluster
// may not have published yet.
func (s *Sink) isClusterClosed(ctx context.Context) (bool, error) {
	// An empty extension makes the sequencer's leader apply every earlier record.
	_, extendErr := s.Client.ExtendSchema(ctx, &genpinv1.Schema{})
	status, statusErr := s.Client.GetStatusWithoutCheckpoints(ctx)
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
		return false, fmt.Errorf("%w: the sequencer's leader is unreachable", ErrTransient)
	}
	return true, nil
}
