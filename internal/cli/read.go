package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/predicate"
)

// contextStyle adapts the text form of a response to its reader.
type contextStyle struct {
	// maxTextLength is how many characters of a document's text are shown.
	maxTextLength int
	// pageTokenName is the flag or argument that takes a page token.
	pageTokenName string
}

var (
	terminalStyle = contextStyle{maxTextLength: 100, pageTokenName: "--page-token"}
	toolStyle     = contextStyle{maxTextLength: 4_000, pageTokenName: "page_token"}
)

var walkFilterPattern = regexp.MustCompile(`^([^=]+)=(\d{1,9}):(.+)$`)

// readFlags holds the parts of a request; a part that no flag sets stays empty and is left out.
type readFlags struct {
	requestPath          string
	features             genpinv1.FeatureQuery
	omitsFeatures        bool
	walk                 genpinv1.WalkQuery
	documents            genpinv1.DocumentQuery
	vector               string
	filters, walkFilters []string
	predicates           predicateFlags
	entities             entityFlags
	reverseHops          []uint
	ownerHop             uint32
	sessionToken         string
	leaseToken           string
	snapshotName         string
	maxStaleness         time.Duration
}

func newReadCommand() *cobra.Command {
	var options readFlags
	command := newClientCommand(&cobra.Command{
		Use:   "read [ID]",
		Short: "Read features, a walk and documents from one generation",
		Long: `Read the features of ID, a walk from ID and the best documents for a vector or a text, all from one published generation.

A predicate has and, or, not, parentheses, = != < <= > >=, [not] in and NAME exists. One for documents can also have
label(NAME) and walk(HOP, PROPERTY). Strings go in single quotes, and unusual names in double quotes. An operand's form
gives the type of the comparison, or else a prefix does: time '2030-01-31 12:00+01', number walk(0, budget).`,
		Example: `  genpin read customer-0 --walk has_contract,has_device --vector 1,0,0,0,0,0 --filter-from-walk model=2:model
  genpin read --request request.json --json`,
		Args: cobra.MaximumNArgs(1),
	}, func(invocation *invocation) error {
		request, err := options.buildRequest(invocation.command, append(invocation.arguments, "")[0])
		if err != nil {
			return err
		}
		if options.snapshotName != "" {
			snapshot, err := findSnapshot(invocation, options.snapshotName)
			if err != nil {
				return err
			}
			request.LeaseToken = snapshot.LeaseToken
		}
		response, err := callWithTimeout(invocation, func(ctx context.Context) (*genpinv1.GetContextResponse, error) {
			return invocation.client.GetContext(ctx, request)
		})
		if err != nil {
			return err
		}
		return printResult(invocation.command, response, func(writer io.Writer, response *genpinv1.GetContextResponse) {
			writeContext(writer, request, response, terminalStyle)
			fmt.Fprintf(writer, "\nsession token\t%s\n", response.SessionToken)
			if response.LeaseDuration != nil {
				fmt.Fprintf(writer, "lease token\t%s (valid for %s)\n", response.LeaseToken, formatDuration(response.LeaseDuration))
			}
		})
	})
	flags := command.Flags()
	flags.StringVar(&options.requestPath, "request", "", "JSON file with a whole request (\"-\" for standard input); other flags add to it")
	flags.StringSliceVar(&options.features.Groups, "groups", nil, "feature groups (default: all)")
	flags.BoolVar(&options.omitsFeatures, "omit-features", false, "read no features of ID")
	flags.StringSliceVar(&options.walk.EdgeTypes, "walk", nil, "edge types to follow, one for each hop")
	flags.UintSliceVar(&options.reverseHops, "reverse-hops", nil, "hops of --walk that follow their edges from target to source; the first is 1")
	flags.StringVar(&options.walk.StartNodeId, "start-node", "", "node at which the walk starts (default: ID)")
	flags.Uint32Var(&options.walk.PageSize, "page-size", 0, "most steps of the walk (default 1000)")
	flags.StringVar(&options.walk.PageToken, "page-token", "", "continue the walk of an earlier read")
	flags.StringVar(&options.vector, "vector", "", "query vector, as numbers separated by commas")
	flags.StringVar(&options.documents.VectorName, "vector-name", "", "named vector to search (default: the vector that has no name)")
	flags.StringVar(&options.documents.Text, "text", "", "words to search for, alone or with --vector; needs keywords in the schema")
	flags.StringArrayVar(&options.documents.Ids, "document", nil, "id of a document to fetch, instead of a search; may be repeated")
	flags.StringVar(&options.documents.OwnerId, "owner", "", "entity whose own documents are read with the shared ones")
	flags.Uint32Var(&options.ownerHop, "owner-hop", 0, "instead of --owner: the node at this hop of the walk; 0 is ID, or the entity of --key")
	flags.Uint32VarP(&options.documents.K, "k", "k", 0, "number of documents (default 20)")
	flags.StringArrayVar(&options.filters, "filter", nil, "NAME=VALUE: a label that documents must have; repeat a NAME to allow several values")
	flags.StringArrayVar(&options.walkFilters, "filter-from-walk", nil, "NAME=HOP:PROPERTY: allow the values of that property of the nodes at that hop")
	options.predicates.addFlags(flags)
	options.entities.addFlags(flags)
	flags.BoolVar(&options.documents.Exact, "exact", false, "search exactly, although the vector has a recall in the schema")
	flags.BoolVar(&options.documents.OmitText, "omit-text", false, "read documents without their text")
	flags.StringVar(&options.sessionToken, "session", "", "read at least the generation of this session token")
	flags.StringVar(&options.leaseToken, "lease", "", "read exactly the generation of this lease token")
	flags.StringVar(&options.snapshotName, "snapshot", "", "read the generation of this named snapshot")
	command.MarkFlagsMutuallyExclusive("lease", "snapshot")
	flags.DurationVar(&options.maxStaleness, "max-staleness", 0, "accept an older generation, and fail if none is this fresh")
	for _, name := range []string{"groups", "features-of", "features-at-hop"} {
		command.MarkFlagsMutuallyExclusive(name, "omit-features")
	}
	return command
}

func (f *readFlags) buildRequest(command *cobra.Command, id string) (*genpinv1.GetContextRequest, error) {
	if err := f.completeDocumentQuery(); err != nil {
		return nil, err
	}
	if err := f.predicates.completeQueries(&f.walk, &f.documents); err != nil {
		return nil, err
	}
	f.features.Groups, f.walk.EdgeTypes = trimElements(f.features.Groups), trimElements(f.walk.EdgeTypes)
	for _, hop := range f.reverseHops {
		f.walk.ReverseHops = append(f.walk.ReverseHops, convertHop(hop))
	}
	fromFlags := &genpinv1.GetContextRequest{SessionToken: f.sessionToken, LeaseToken: f.leaseToken}
	if command.Flags().Changed("max-staleness") {
		fromFlags.MaxStaleness = durationpb.New(f.maxStaleness)
	}
	if err := f.entities.completeFeatureQuery(&f.features, id); err != nil {
		return nil, err
	}
	if !f.omitsFeatures && f.features.SizeVT() > 0 {
		fromFlags.Features = &f.features
	}
	if command.Flags().Changed("owner-hop") {
		f.documents.Owner = f.getOwnerReference(id)
	}
	// The file of --request has its own walk, which ID must not change.
	isWalkImplied := f.requestPath == "" && usesWalk(&f.documents)
	if f.walk.SizeVT() > 0 || f.omitsFeatures || isWalkImplied {
		f.entities.completeWalkQuery(&f.walk, id)
		fromFlags.Walk = &f.walk
	}
	if f.documents.SizeVT() > 0 {
		fromFlags.Documents = &f.documents
	}
	request := &genpinv1.GetContextRequest{}
	if f.requestPath != "" {
		if err := readMessage(command, f.requestPath, request); err != nil {
			return nil, err
		}
	}
	// Merging two predicates would mix their fields.
	if request.Documents.GetPredicate() != nil && f.documents.Predicate != nil {
		f.documents.Predicate = &genpinv1.Predicate{AllOf: []*genpinv1.Predicate{request.Documents.Predicate, f.documents.Predicate}}
		request.Documents.Predicate = nil
	}
	proto.Merge(request, fromFlags)
	request.MaxStaleness = cmp.Or(fromFlags.MaxStaleness, request.MaxStaleness)
	if request.Features == nil && request.Walk == nil && request.Documents == nil {
		return nil, errors.New("nothing to read: expected an ID, --vector, --text, --document or --request")
	}
	return request, nil
}

// getOwnerReference returns the owner that --owner-hop names. Hop 0 is the entity itself, even if it has no node.
func (f *readFlags) getOwnerReference(id string) *genpinv1.EntityReference {
	hasEntity := id != "" || f.entities.key != nil
	if f.ownerHop == 0 && f.walk.StartNodeId == "" && hasEntity {
		return &genpinv1.EntityReference{Id: id, Key: f.entities.key}
	}
	return &genpinv1.EntityReference{WalkHop: &f.ownerHop}
}

// usesWalk reports whether query takes values or its owner from the walk.
func usesWalk(query *genpinv1.DocumentQuery) bool {
	isUsed := query.Owner != nil && query.Owner.WalkHop != nil
	for _, filter := range query.Filters {
		isUsed = isUsed || filter.FromWalk != nil
	}
	predicate.VisitComparisons(query.Predicate, func(comparison *genpinv1.Predicate) {
		isUsed = isUsed || comparison.FromWalk != nil
	})
	return isUsed
}

func (f *readFlags) completeDocumentQuery() error {
	if f.vector != "" {
		for component := range strings.SplitSeq(strings.Trim(f.vector, "[] \r\n"), ",") {
			value, err := strconv.ParseFloat(strings.TrimSpace(component), 32)
			if err != nil {
				return fmt.Errorf("--vector %.40q must be numbers separated by commas, but has %q", f.vector, component)
			}
			f.documents.Vector = append(f.documents.Vector, float32(value))
		}
	}
	filtersByName := map[string]*genpinv1.LabelFilter{}
	for _, filter := range f.filters {
		name, value, hasValue := strings.Cut(filter, "=")
		if !hasValue {
			return fmt.Errorf("--filter %q must have the form NAME=VALUE", filter)
		}
		if filtersByName[name] == nil {
			filtersByName[name] = &genpinv1.LabelFilter{Name: name}
			f.documents.Filters = append(f.documents.Filters, filtersByName[name])
		}
		filtersByName[name].Values = append(filtersByName[name].Values, value)
	}
	for _, filter := range f.walkFilters {
		match := walkFilterPattern.FindStringSubmatch(filter)
		if match == nil {
			return fmt.Errorf("--filter-from-walk %q must have the form NAME=HOP:PROPERTY", filter)
		}
		hop, _ := strconv.Atoi(match[2])
		f.documents.Filters = append(f.documents.Filters, &genpinv1.LabelFilter{Name: match[1], FromWalk: &genpinv1.WalkProperty{Hop: uint32(hop), Property: match[3]}})
	}
	return nil
}

func writeContext(
	writer io.Writer, request *genpinv1.GetContextRequest, response *genpinv1.GetContextResponse, style contextStyle,
) {
	fmt.Fprintf(writer, "generation %d, staleness %s\n", response.Generation, formatDuration(response.Staleness))
	writeBlocker(writer, response.PublicationBlocker)
	writeKeys(writer, response.Keys)
	if request.Features != nil {
		writeFeatures(writer, request.Features, response.Features)
	}
	if start := response.Walk.GetStart(); start != nil {
		fmt.Fprintf(writer, "\nwalk\n  %s\t%s\n", start.Id, formatNode(start))
	} else if request.Walk != nil {
		fmt.Fprintf(writer, "\nwalk: node %s does not exist\n", quoteIfUnsafe(cmp.Or(request.Walk.StartNodeId, "of the key")))
	}
	for _, step := range response.Walk.GetSteps() {
		edge := strings.TrimSpace(quoteIfUnsafe(request.Walk.EdgeTypes[step.Hop-1]) + " " + formatFields(step.EdgeProperties))
		arrow := "->"
		if slices.Contains(request.Walk.ReverseHops, step.Hop) {
			arrow = "<-"
		}
		fmt.Fprintf(writer, "  %s%s %s %s\t%s\n", strings.Repeat("  ", int(step.Hop)), edge, arrow, step.Target.GetId(), formatNode(step.Target))
	}
	if token := response.Walk.GetNextPageToken(); token != "" {
		fmt.Fprintf(writer, "  more steps may follow: %s %s\n", style.pageTokenName, token)
	}
	if request.Documents != nil {
		writeHeading(writer, "documents", len(response.Documents))
	}
	for _, document := range response.Documents {
		attributes := strings.TrimSpace(strings.Join(document.Labels, " ") + " " + formatFields(document.Properties))
		if document.OwnerId != "" {
			attributes = strings.TrimSpace("(own) " + attributes)
		}
		text := style.quoteText(document.Text)
		fmt.Fprintf(writer, "  %.3f\t%s\t%s\t%s\n", document.Score, document.Id, attributes, text)
	}
	if count := response.MissingVectorCount; count > 0 {
		fmt.Fprintf(writer, "  documents that were not searched because they lack a current vector: %d\n", count)
	}
	if count := response.InvalidDocumentCount; count > 0 {
		fmt.Fprintf(writer, "  invalid documents that were not searched: %d; \"genpin invalid\" lists them\n", count)
	}
}

// quoteText returns the text of a document in quotes, and says so if it is truncated.
func (s contextStyle) quoteText(text string) string {
	if length := utf8.RuneCountInString(text); length > s.maxTextLength {
		return fmt.Sprintf("%.*q (first %d of %d characters)", s.maxTextLength, text, s.maxTextLength, length)
	}
	return strconv.Quote(text)
}

func writeHeading(writer io.Writer, title string, itemCount int) {
	if itemCount == 0 {
		title += ": none"
	}
	fmt.Fprintf(writer, "\n%s\n", title)
}

func formatNode(node *genpinv1.Node) string {
	return strings.TrimSpace(node.GetType() + " " + formatFields(node.GetProperties()))
}

func formatFields(fields *structpb.Struct) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(fields.GetFields())) {
		value, err := formatJSON(fields.Fields[name])
		if err != nil {
			value = "<" + err.Error() + ">"
		}
		pairs = append(pairs, quoteIfUnsafe(name)+"="+value)
	}
	return strings.Join(pairs, " ")
}
