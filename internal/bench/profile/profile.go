// Package profile holds the benchmark profiles: the size of the data, the traffic and the cluster.
package profile

import (
	"cmp"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/yamlfile"
)

//go:embed profiles/*.yaml
var embeddedFiles embed.FS

// Bounds that follow from the width of ids and stamps in package source.
const (
	maxCustomerCount     = 360_000_000
	maxOwnDocumentCount  = 10
	maxDocumentCount     = 79_999_999
	maxDeviceCount       = 6000
	maxTextBytes         = 1 << 19
	maxTransactionEvents = 4096
)

// MaxClientCount bounds the reading clients of one worker.
const MaxClientCount = 4096

// The interfaces that reads can use.
const (
	InterfaceStream = "stream"
	InterfaceUnary  = "unary"
	InterfaceHTTP   = "http"
)

// Profile is the content of a profile file. Every feature is a float32. A customer has 1.5 contracts and a
// contract 1.2 devices on average. Events are 80% features, 18% graph and 2% documents. Two synthetic vectors of one
// topic have a cosine of about 0.6, and 2% are duplicates, which produces ties.
type Profile struct {
	Name string `yaml:"-"`
	// Extends names the embedded profile that supplies the keys which the file lacks.
	Extends string `yaml:"extends"`

	CustomerCount     int `yaml:"customer_count"`
	FeatureGroupCount int `yaml:"feature_group_count"`
	FeaturesPerGroup  int `yaml:"features_per_group"`
	// LargeAccountCount customers, at the multiples of LargeAccountRankStep in the order of popularity, have 0.5 to
	// 1.5 times LargeAccountDeviceCount devices.
	LargeAccountCount       int `yaml:"large_account_count"`
	LargeAccountRankStep    int `yaml:"large_account_rank_step"`
	LargeAccountDeviceCount int `yaml:"large_account_device_count"`
	DocumentCount           int `yaml:"document_count"`
	// OwnDocumentsPerCustomer is the number of ids of each customer's own documents. If it is not 0, every search has an owner.
	OwnDocumentsPerCustomer int `yaml:"own_documents_per_customer"`
	// OwnerCount, unless 0, gives own documents only to the customers with a lower index.
	OwnerCount int `yaml:"owner_count"`
	// DocumentProperties gives documents a language and a date, which the reads with predicates then select.
	DocumentProperties bool `yaml:"document_properties"`
	// VectorName, unless empty, makes the documents have a named vector instead of the default one.
	VectorName   string `yaml:"vector_name"`
	Dimension    int    `yaml:"dimension"`
	TopicCount   int    `yaml:"topic_count"`
	MinTextBytes int    `yaml:"min_text_bytes"`
	MaxTextBytes int    `yaml:"max_text_bytes"`

	// Recall, unless 0, is declared in the schema, which makes the searches approximate.
	Recall float64 `yaml:"recall"`
	// VectorSet is the path prefix of a real set, which Load reads into Vectors. The set determines Dimension and
	// bounds DocumentCount. It is nil for synthetic topics. The files are PREFIX-base.fvecs and PREFIX-query.fvecs.
	// Queries and rewritten documents get 5% of noise, so that none repeats.
	VectorSet *string    `yaml:"vector_set"`
	Vectors   *VectorSet `yaml:"-"`

	// ReadsPerSecond has the rates, which are measured in turn. The event rate is EventsPerSecond plus EventsPerRead
	// for each read.
	ReadsPerSecond  []float64 `yaml:"reads_per_second"`
	EventsPerSecond float64   `yaml:"events_per_second"`
	EventsPerRead   float64   `yaml:"events_per_read"`
	// ReadSkew and WriteSkew are the Zipf exponents of customers; 0 is uniform. Written documents are always uniform.
	ReadSkew             float64 `yaml:"read_skew"`
	WriteSkew            float64 `yaml:"write_skew"`
	MinTransactionEvents int     `yaml:"min_transaction_events"`
	MaxTransactionEvents int     `yaml:"max_transaction_events"`
	// StreamCount is the number of each worker's producers, and ClientCount that of its reading clients at each site.
	StreamCount int `yaml:"stream_count"`
	ClientCount int `yaml:"client_count"`
	// Interface is stream (the Go client), unary (one gRPC call for each read) or http (one JSON request for each
	// read). The last two go to a random gateway and are not retried.
	Interface string `yaml:"interface"`
	// SendInterval is the shortest sleep between reads, at least 80 µs. Reads that are due meanwhile share a message,
	// and their delay counts as latency.
	SendInterval time.Duration `yaml:"send_interval"`
	// WarmUp is the unmeasured time before each rate.
	WarmUp  time.Duration `yaml:"warm_up"`
	ReadMix ReadMix       `yaml:"read_mix"`

	// Shape has the node and shard counts of a local cluster.
	Shape cluster.Shape `yaml:"shape"`
	// ClusterSettings has keys of the cluster file, which replace the defaults of a local cluster.
	ClusterSettings map[string]any `yaml:"cluster_settings"`
}

// ReadMix divides the reads into kinds. The reads that no share covers are default reads.
type ReadMix struct {
	LeaseShare   float64 `yaml:"lease_share"`
	FilterShare  float64 `yaml:"filter_share"`
	BoundedShare float64 `yaml:"bounded_share"`
	// PredicateShare is a share of the reads of every kind.
	PredicateShare float64 `yaml:"predicate_share"`
	// KeyShare is the share of the reads of every kind that name their customer by a unique key.
	KeyShare float64 `yaml:"key_share"`
	// MovingKeyShare is the share of the reads of every kind that find a customer by a key that writes move, and
	// read the features of a second customer too, without a search.
	MovingKeyShare float64 `yaml:"moving_key_share"`
	// ReverseShare is the share of the reads of every kind that walk from a device to its customer, without a search.
	ReverseShare float64 `yaml:"reverse_share"`
	// SessionShare is a share of the default reads.
	SessionShare float64 `yaml:"session_share"`
	// BoundedSessionShare is a share of the reads with max_staleness.
	BoundedSessionShare float64 `yaml:"bounded_session_share"`
	// RemoteTokenShare is the share of the leases and sessions that a read takes from another site.
	RemoteTokenShare float64 `yaml:"remote_token_share"`

	MaxLeaseAge  time.Duration `yaml:"max_lease_age"`
	MaxStaleness time.Duration `yaml:"max_staleness"`
	Timeout      time.Duration `yaml:"timeout"`
	OmitText     bool          `yaml:"omit_text"`
}

// Load reads the embedded profile with the given name, or else the file at that path.
// Each override has the form key=value, with dots between nested keys.
func Load(nameOrPath string, overrides ...string) (*Profile, error) {
	content, err := embeddedFiles.ReadFile("profiles/" + nameOrPath + ".yaml")
	if err != nil {
		content, err = os.ReadFile(nameOrPath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("profile is %q: expected a file or one of %s", nameOrPath, strings.Join(ListNames(), ", "))
	}
	if err != nil {
		return nil, fmt.Errorf("read profile: %w", err)
	}
	profile, err := parse(content, overrides)
	if err != nil {
		return nil, fmt.Errorf("profile %s: %w", nameOrPath, err)
	}
	profile.Name = nameOrPath
	return profile, nil
}

// ListNames returns the names of the embedded profiles.
func ListNames() []string {
	entries, _ := embeddedFiles.ReadDir("profiles")
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = strings.TrimSuffix(entry.Name(), ".yaml")
	}
	return names
}

func parse(content []byte, overrides []string) (*Profile, error) {
	tree, err := parseTree(content)
	if err != nil {
		return nil, err
	}
	for _, override := range overrides {
		if err := applyOverride(tree, override); err != nil {
			return nil, err
		}
	}
	profile := &Profile{Interface: InterfaceStream}
	if err := decodeTree(tree, profile); err != nil {
		return nil, err
	}
	if err := profile.loadVectors(); err != nil {
		return nil, fmt.Errorf("vector_set: %w", err)
	}
	return profile, errors.Join(profile.validate(), profile.ApplyClusterSettings(&cluster.Config{}))
}

// parseTree returns the keys of a profile file, with those of the profile that it extends.
func parseTree(content []byte) (map[string]any, error) {
	tree := map[string]any{}
	if err := yamlfile.Decode("profile", "YAML", content, &tree); err != nil {
		return nil, err
	}
	baseName, hasBase := tree["extends"].(string)
	if !hasBase {
		return tree, nil
	}
	baseContent, err := embeddedFiles.ReadFile("profiles/" + baseName + ".yaml")
	if err != nil {
		return nil, fmt.Errorf("extends is %q: expected one of %s", baseName, strings.Join(ListNames(), ", "))
	}
	base, err := parseTree(baseContent)
	if err != nil {
		return nil, err
	}
	mergeTree(base, tree)
	return base, nil
}

func mergeTree(target, source map[string]any) {
	for key, value := range source {
		targetChild, isTargetMap := target[key].(map[string]any)
		sourceChild, isSourceMap := value.(map[string]any)
		if isTargetMap && isSourceMap {
			mergeTree(targetChild, sourceChild)
		} else {
			target[key] = value
		}
	}
}

func (p *Profile) loadVectors() (err error) {
	if p.VectorSet == nil {
		return nil
	}
	if *p.VectorSet == "" {
		return errors.New("the prefix is empty: expected --set vector_set=PREFIX for the files PREFIX-base.fvecs and PREFIX-query.fvecs")
	}
	if p.Vectors, err = loadVectorSet(*p.VectorSet); err != nil {
		return err
	}
	p.Dimension = p.Vectors.Dimension
	p.DocumentCount = min(p.DocumentCount, p.Vectors.DocumentCount)
	return nil
}

func applyOverride(tree map[string]any, override string) error {
	path, text, hasValue := strings.Cut(override, "=")
	var value any
	if !hasValue {
		return fmt.Errorf("override is %q: expected key=value with a YAML value", override)
	}
	if err := yamlfile.Decode("value", "YAML", []byte(cmp.Or(text, "null")), &value); err != nil {
		return fmt.Errorf("override is %q: expected key=value with a YAML value: %w", override, err)
	}
	keys := strings.Split(path, ".")
	for _, key := range keys[:len(keys)-1] {
		child, isMap := tree[key].(map[string]any)
		if !isMap {
			child = map[string]any{}
			tree[key] = child
		}
		tree = child
	}
	tree[keys[len(keys)-1]] = value
	return nil
}

func decodeTree(tree map[string]any, target any) error {
	content, err := yaml.Marshal(tree)
	if err != nil {
		return err
	}
	return yamlfile.Decode("profile", "merged YAML", content, target)
}

// ApplyClusterSettings overwrites the keys of config that ClusterSettings names.
func (p *Profile) ApplyClusterSettings(config *cluster.Config) error {
	if err := decodeTree(p.ClusterSettings, config); err != nil {
		return fmt.Errorf("cluster_settings: %w", err)
	}
	return nil
}

// GetEventRate returns the events per second that accompany readsPerSecond.
func (p *Profile) GetEventRate(readsPerSecond float64) float64 {
	return p.EventsPerSecond + p.EventsPerRead*readsPerSecond
}

func (p *Profile) validate() error {
	const maxRate = 1e8
	mix := p.ReadMix
	problems := []error{
		checkRange("customer_count", p.CustomerCount, 3, maxCustomerCount),
		checkRange("feature_group_count", p.FeatureGroupCount, 1, 10),
		checkRange("features_per_group", p.FeaturesPerGroup, 2, 16384),
		checkRange("large_account_count", p.LargeAccountCount, 0, (p.CustomerCount-1)/max(p.LargeAccountRankStep, 1)),
		checkRange("large_account_rank_step", p.LargeAccountRankStep, min(p.LargeAccountCount, 1), maxCustomerCount),
		checkRange("large_account_device_count", p.LargeAccountDeviceCount, 4*min(p.LargeAccountCount, 1), maxDeviceCount),
		checkRange("owner_count", p.OwnerCount, 0, maxCustomerCount),
		checkRange("own_documents_per_customer", p.OwnDocumentsPerCustomer, 0, maxOwnDocumentCount),
		checkRange("recall", p.Recall, 0, 1),
		checkRange("document_count", p.DocumentCount, 1, maxDocumentCount),
		checkRange("dimension", p.Dimension, 2, 4096),
		checkRange("topic_count", p.TopicCount, 1, 100_000),
		checkRange("min_text_bytes", p.MinTextBytes, 1, p.MaxTextBytes),
		checkRange("max_text_bytes", p.MaxTextBytes, 1, maxTextBytes),
		checkRange("the length of reads_per_second", len(p.ReadsPerSecond), 1, 1000),
		checkRange("events_per_second", p.EventsPerSecond, 0, maxRate),
		checkRange("events_per_read", p.EventsPerRead, 0, 1000),
		checkRange("read_skew", p.ReadSkew, 0, 0.999),
		checkRange("write_skew", p.WriteSkew, 0, 0.999),
		checkRange("min_transaction_events", p.MinTransactionEvents, 1, p.MaxTransactionEvents),
		checkRange("max_transaction_events", p.MaxTransactionEvents, 1, maxTransactionEvents),
		checkRange("stream_count", p.StreamCount, 1, 256),
		checkRange("client_count", p.ClientCount, 1, MaxClientCount),
		checkRange("send_interval", p.SendInterval, 0, time.Second),
		checkRange("warm_up", p.WarmUp, 0, time.Hour),
		checkRange("read_mix.lease_share", mix.LeaseShare, 0, 1),
		checkRange("read_mix.filter_share", mix.FilterShare, 0, math.Nextafter(1-mix.LeaseShare, 2)),
		checkRange("read_mix.bounded_share", mix.BoundedShare, 0, math.Nextafter(1-mix.LeaseShare-mix.FilterShare, 2)),
		checkRange("read_mix.key_share", mix.KeyShare, 0, 1),
		checkRange("read_mix.moving_key_share", mix.MovingKeyShare, 0, 1),
		checkRange("read_mix.reverse_share", mix.ReverseShare, 0, 1),
		checkRange("read_mix.predicate_share", mix.PredicateShare, 0, 1),
		checkRange("read_mix.session_share", mix.SessionShare, 0, 1),
		checkRange("read_mix.bounded_session_share", mix.BoundedSessionShare, 0, 1),
		checkRange("read_mix.remote_token_share", mix.RemoteTokenShare, 0, 1),
		checkRange("read_mix.max_lease_age", mix.MaxLeaseAge, 0, time.Minute),
		checkRange("read_mix.max_staleness", mix.MaxStaleness, time.Millisecond, time.Hour),
		checkRange("read_mix.timeout", mix.Timeout, time.Millisecond, time.Minute),
	}
	if interfaces := []string{InterfaceStream, InterfaceUnary, InterfaceHTTP}; !slices.Contains(interfaces, p.Interface) {
		problems = append(problems, fmt.Errorf("interface is %q: expected one of %s", p.Interface, strings.Join(interfaces, ", ")))
	}
	for _, rate := range p.ReadsPerSecond {
		problems = append(problems, checkRange("reads_per_second", rate, 1, maxRate))
	}
	return errors.Join(problems...)
}

func checkRange[T int | float64 | time.Duration](key string, value, lowest, highest T) error {
	if value >= lowest && value <= highest {
		return nil
	}
	return fmt.Errorf("%s is %v: expected %v to %v", key, value, lowest, highest)
}
