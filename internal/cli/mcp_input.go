package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// The bounds of a call are far below the gateway's, because its result takes up the model's context.
const (
	defaultToolDocumentCount = 5
	maxToolDocumentCount     = 50
	toolPageSize             = 100
	maxTurnNameLength        = 200
	maxSearchLength          = 8_000
)

// toolInput holds the arguments of a call. inputDescriptions explains them.
type toolInput struct {
	Turn      string    `json:"turn"`
	ID        string    `json:"id,omitempty"`
	Key       string    `json:"key,omitempty"`
	Groups    []string  `json:"groups,omitempty"`
	Walk      []toolHop `json:"walk,omitempty"`
	PageToken string    `json:"page_token,omitempty"`
	Search    string    `json:"search,omitempty"`
	Keywords  string    `json:"keywords,omitempty"`
	Where     string    `json:"where,omitempty"`
	K         uint32    `json:"k,omitempty"`
	Exact     bool      `json:"exact,omitempty"`

	DocumentIDs  []string `json:"document_ids,omitempty"`
	OwnDocuments bool     `json:"own_documents,omitempty"`
}

type toolHop struct {
	EdgeType  string `json:"edge_type"`
	Reverse   bool   `json:"reverse,omitempty" jsonschema:"Follow a reversible edge type from target to source."`
	WhereEdge string `json:"where_edge,omitempty" jsonschema:"Predicate on the properties of the edge."`
	WhereNode string `json:"where_node,omitempty" jsonschema:"Predicate on the properties of the node that it leads to."`
	Features  bool   `json:"features,omitempty" jsonschema:"Also read the features of those nodes."`
}

var inputDescriptions = map[string]string{
	"turn": "A name that you make up for the user's current message, such as \"battery-question-1\". " +
		"Use it in all calls for that message, and a new one for the next message.",
	"id":            "The entity whose features are read, and at which the walk starts.",
	"key":           "Instead of id: NAME=VALUE of a unique key, such as \"phone=+15550100\".",
	"groups":        "The feature groups to read. All by default.",
	"walk":          "The hops to follow from the entity, in order.",
	"page_token":    "Continues a walk of this turn. Repeat its other arguments.",
	"search":        "Finds the documents that are closest in meaning to this text.",
	"keywords":      "Finds the documents with these words, such as an error code. It can be combined with search.",
	"where":         "Predicate that the documents of the search must match.",
	"k":             fmt.Sprintf("The number of documents to find. %d by default.", defaultToolDocumentCount),
	"exact":         "Compare the search with every document. Slower, and rarely needed.",
	"document_ids":  "Instead of search: fetches these documents.",
	"own_documents": "Include the documents that belong to the entity alone, such as summaries of conversations.",
}

func (input toolInput) isSearch() bool { return input.Search != "" || input.Keywords != "" }

// convertToFlags returns the flags of "genpin read" that ask the same, except for the vector, the predicate
// and the owner of the search.
func (input toolInput) convertToFlags() (*readFlags, error) {
	hasEntity := input.ID != "" || input.Key != ""
	needsEntity := len(input.Groups) > 0 || len(input.Walk) > 0 || input.PageToken != "" || input.OwnDocuments
	hasDocuments := input.isSearch() || len(input.DocumentIDs) > 0
	switch {
	case input.ID != "" && input.Key != "":
		return nil, errors.New("expected only one of id and key")
	case input.Key != "" && !strings.Contains(input.Key, "="):
		return nil, fmt.Errorf("key %.80q must have the form NAME=VALUE", input.Key)
	case !hasEntity && needsEntity:
		return nil, errors.New("groups, walk, page_token and own_documents need id or key")
	case !input.isSearch() && input.Where != "":
		return nil, errors.New("where needs search or keywords")
	case input.Search == "" && input.Exact:
		return nil, errors.New("exact needs search")
	case input.isSearch() && len(input.DocumentIDs) > 0:
		return nil, errors.New("expected only one of search and document_ids; keywords counts as a search")
	case input.OwnDocuments && !hasDocuments:
		return nil, errors.New("own_documents needs search or document_ids")
	case !hasEntity && !hasDocuments:
		return nil, errors.New("nothing to read: expected id, key, search or document_ids")
	}
	flags := &readFlags{}
	flags.entities.keyText = input.Key
	flags.features.Groups = input.Groups
	flags.documents.Ids = input.DocumentIDs
	flags.walk.PageToken = input.PageToken
	// Even without hops, the walk has the entity's node, and so tells a wrong id from one without features.
	if hasEntity {
		flags.walk.PageSize = toolPageSize
	}
	for index, hop := range input.Walk {
		flags.walk.EdgeTypes = append(flags.walk.EdgeTypes, hop.EdgeType)
		if hop.Reverse {
			flags.walk.ReverseHops = append(flags.walk.ReverseHops, uint32(index+1))
		}
		filter := &genpinv1.HopFilter{Hop: uint32(index + 1)}
		var edgeErr, nodeErr error
		filter.Edge, edgeErr = parseOptionalPredicate("where_edge", hop.WhereEdge)
		filter.Node, nodeErr = parseOptionalPredicate("where_node", hop.WhereNode)
		if err := cmp.Or(edgeErr, nodeErr); err != nil {
			return nil, err
		}
		if filter.Edge != nil || filter.Node != nil {
			flags.walk.Filters = append(flags.walk.Filters, filter)
		}
		if hop.Features {
			flags.entities.hops = append(flags.entities.hops, uint(index+1))
		}
	}
	if input.isSearch() {
		flags.documents.Text = input.Keywords
		flags.documents.K = cmp.Or(input.K, defaultToolDocumentCount)
		flags.documents.Exact = input.Exact
	}
	return flags, nil
}

// parseOptionalPredicate returns nil for an empty text.
func parseOptionalPredicate(argument, text string) (*genpinv1.Predicate, error) {
	if text == "" {
		return nil, nil
	}
	return parseConjunction(argument, []string{text})
}

// omitNullArguments is a middleware that treats a null like an absent argument, because some models send every one.
func omitNullArguments(next mcp.MethodHandler) mcp.MethodHandler {
	return func(ctx context.Context, method string, request mcp.Request) (mcp.Result, error) {
		parameters, isCall := request.GetParams().(*mcp.CallToolParamsRaw)
		var arguments any
		if isCall && parameters != nil && json.Unmarshal(parameters.Arguments, &arguments) == nil {
			removeNullFields(arguments)
			parameters.Arguments, _ = json.Marshal(arguments) // a decoded value can be encoded
		}
		return next(ctx, method, request)
	}
}

func removeNullFields(value any) {
	switch value := value.(type) {
	case map[string]any:
		for name, field := range value {
			if field == nil {
				delete(value, name)
			}
			removeNullFields(field)
		}
	case []any:
		for _, element := range value {
			removeNullFields(element)
		}
	}
}
