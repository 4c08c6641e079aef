package cli

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/predicate"
)

// predicateFlags holds the predicates of a read in their text form. Those of a repeated flag must all hold.
type predicateFlags struct {
	edges     []string
	nodes     []string
	documents []string
}

func (f *predicateFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.edges, "where-edge", nil, "HOP:PREDICATE that the edges of a hop must match, such as \"1:ends >= 2030-01-31\"")
	flags.StringArrayVar(&f.nodes, "where-node", nil, "HOP:PREDICATE that the nodes of a hop must match, such as \"1:status = 'active'\"")
	flags.StringArrayVar(&f.documents, "where", nil, "predicate that documents must match, such as \"model in walk(2, model) and not draft exists\"")
}

// completeQueries adds the predicates to the parts of a request.
func (f *predicateFlags) completeQueries(walk *genpinv1.WalkQuery, documents *genpinv1.DocumentQuery) (err error) {
	if documents.Predicate, err = parseConjunction("--where", f.documents); err != nil {
		return err
	}
	edgeByHop, err := parseHopPredicates("--where-edge", f.edges)
	if err != nil {
		return err
	}
	nodeByHop, err := parseHopPredicates("--where-node", f.nodes)
	if err != nil {
		return err
	}
	hops := slices.AppendSeq(slices.Collect(maps.Keys(edgeByHop)), maps.Keys(nodeByHop))
	slices.Sort(hops)
	for _, hop := range slices.Compact(hops) {
		walk.Filters = append(walk.Filters, &genpinv1.HopFilter{Hop: hop, Edge: edgeByHop[hop], Node: nodeByHop[hop]})
	}
	return nil
}

func parseHopPredicates(flag string, arguments []string) (map[uint32]*genpinv1.Predicate, error) {
	textsByHop := map[uint32][]string{}
	for _, argument := range arguments {
		hopText, text, hasHop := strings.Cut(argument, ":")
		hop, err := strconv.ParseUint(strings.TrimSpace(hopText), 10, 32)
		if !hasHop || err != nil {
			return nil, fmt.Errorf("%s %.80q must have the form HOP:PREDICATE, where the first hop is 1", flag, argument)
		}
		textsByHop[uint32(hop)] = append(textsByHop[uint32(hop)], text)
	}
	predicateByHop := map[uint32]*genpinv1.Predicate{}
	for hop, texts := range textsByHop {
		var err error
		if predicateByHop[hop], err = parseConjunction(flag, texts); err != nil {
			return nil, err
		}
	}
	return predicateByHop, nil
}

// parseConjunction returns a predicate that holds if all texts do, or nil if there are none.
func parseConjunction(flag string, texts []string) (*genpinv1.Predicate, error) {
	var operands []*genpinv1.Predicate
	for _, text := range texts {
		operand, err := predicate.Parse(text)
		if err != nil {
			return nil, fmt.Errorf("%s %.80q: %w", flag, text, err)
		}
		operands = append(operands, operand)
	}
	switch len(operands) {
	case 0:
		return nil, nil
	case 1:
		return operands[0], nil
	}
	return &genpinv1.Predicate{AllOf: operands}, nil
}
