package faults

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/yamlfile"
)

//go:embed schedules/*.yaml
var embeddedFiles embed.FS

// splitGroupCount is the least number of groups of graph hosts with NeedsSplitGraph.
const splitGroupCount = 4

// Schedule is the content of a schedule file. The package comment describes its steps.
type Schedule struct {
	// Duration is the length of the run for which the file's times are written. Another length scales them.
	Duration time.Duration `yaml:"duration"`
	// ProfileOverrides have the form of profile.Load's.
	ProfileOverrides []string `yaml:"profile_overrides"`
	// CheckpointInterval grows with a longer run, but does not shrink with a shorter one.
	CheckpointInterval time.Duration `yaml:"checkpoint_interval"`
	// NeedsReplication raises a profile's shape to the least that survives the loss of any node.
	NeedsReplication bool `yaml:"needs_replication"`
	// NeedsSplitGraph divides the graph among several groups of hosts, so that reads go on while one group is down.
	NeedsSplitGraph bool `yaml:"needs_split_graph"`
	// MaxOverlap, if set, draws up to this many scenarios per round at random instead of running each in turn.
	MaxOverlap int `yaml:"max_overlap"`
	// Include names embedded schedules whose scenarios follow those of Templates.
	Include   []string   `yaml:"include"`
	Templates []template `yaml:"scenarios"`

	// families has the scenarios of each template.
	families [][]*scenario
}

// template stands for one scenario per combination of the values in ForEach, which replace $key.
type template struct {
	Name    string              `yaml:"name"`
	ForEach map[string][]string `yaml:"for_each"`
	Locks   []string            `yaml:"locks"`
	Steps   []string            `yaml:"steps"`
}

type scenario struct {
	name string
	// locks names what no overlapping scenario may use; none means everything.
	locks        []string
	instructions []instruction
	// scheduleDuration is the Duration of the schedule that defines the scenario.
	scheduleDuration time.Duration
}

// ListNames returns the names of the embedded schedules.
func ListNames() []string {
	entries, _ := embeddedFiles.ReadDir("schedules")
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = strings.TrimSuffix(entry.Name(), ".yaml")
	}
	return names
}

func readEmbeddedFile(name string) ([]byte, error) {
	return embeddedFiles.ReadFile("schedules/" + name + ".yaml")
}

// Load reads the embedded schedule with the given name, or else the file at that path.
func Load(nameOrPath string) (*Schedule, error) {
	content, err := readEmbeddedFile(nameOrPath)
	if err != nil {
		content, err = os.ReadFile(nameOrPath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("fault schedule is %q: expected a file or one of %s", nameOrPath, strings.Join(ListNames(), ", "))
	}
	if err != nil {
		return nil, fmt.Errorf("read fault schedule: %w", err)
	}
	schedule, err := parseSchedule(content)
	if err != nil {
		return nil, fmt.Errorf("fault schedule %s: %w", nameOrPath, err)
	}
	return schedule, nil
}

func parseSchedule(content []byte) (*Schedule, error) {
	s := &Schedule{}
	switch err := yamlfile.Decode("schedule", "YAML", content, s); {
	case err != nil:
		return nil, err
	case s.Duration <= 0:
		return nil, fmt.Errorf("duration is %v: expected a positive duration", s.Duration)
	case s.MaxOverlap < 0:
		return nil, fmt.Errorf("max_overlap is %d: expected at least 0", s.MaxOverlap)
	case len(s.Templates)+len(s.Include) == 0:
		return nil, errors.New("scenarios is empty: expected at least one")
	}
	for _, t := range s.Templates {
		family, err := t.expand(s.Duration)
		if err != nil {
			return nil, fmt.Errorf("scenario %q: %w", t.Name, err)
		}
		s.families = append(s.families, family)
	}
	for _, name := range s.Include {
		if _, err := readEmbeddedFile(name); err != nil {
			return nil, fmt.Errorf("include has %q: expected one of %s", name, strings.Join(ListNames(), ", "))
		}
		included, err := Load(name)
		if err != nil {
			return nil, err
		}
		for _, family := range included.families {
			for _, member := range family {
				member.name = name + "/" + member.name
			}
			s.families = append(s.families, family)
		}
	}
	return s, nil
}

func (t template) expand(scheduleDuration time.Duration) ([]*scenario, error) {
	if t.Name == "" || len(t.Steps) == 0 {
		return nil, errors.New("expected a name and at least one step")
	}
	combinations := [][]string{nil}
	for _, key := range slices.Sorted(maps.Keys(t.ForEach)) {
		var extended [][]string
		for _, pairs := range combinations {
			for _, value := range t.ForEach[key] {
				extended = append(extended, append(slices.Clip(pairs), "$"+key, value))
			}
		}
		if combinations = extended; len(combinations) == 0 {
			return nil, fmt.Errorf("for_each.%s is empty: expected at least one value", key)
		}
	}
	var family []*scenario
	for _, pairs := range combinations {
		replacer := strings.NewReplacer(pairs...)
		member := &scenario{name: replacer.Replace(t.Name), scheduleDuration: scheduleDuration}
		for _, lock := range t.Locks {
			member.locks = append(member.locks, replacer.Replace(lock))
		}
		for _, line := range t.Steps {
			parsed, err := parseInstruction(replacer.Replace(line))
			if err != nil {
				return nil, fmt.Errorf("step %q: %w", line, err)
			}
			member.instructions = append(member.instructions, parsed)
		}
		family = append(family, member)
	}
	return family, nil
}

// LoadProfile loads a profile with the settings that the schedule needs for a run of the given duration.
// The caller's overrides take precedence.
func (s *Schedule) LoadProfile(nameOrPath string, duration time.Duration, overrides ...string) (*profile.Profile, error) {
	own := slices.Clone(s.ProfileOverrides)
	if s.CheckpointInterval > 0 {
		interval := scaleDuration(s.CheckpointInterval, max(1, duration.Seconds()/s.Duration.Seconds()))
		own = append(own, "cluster_settings.checkpoint.interval="+interval.String())
	}
	p, err := profile.Load(nameOrPath, append(own, overrides...)...)
	if err == nil && s.NeedsReplication {
		shape := &p.Shape
		shape.OutboxNodeCount, shape.CoordinatorCount = max(shape.OutboxNodeCount, 3), max(shape.CoordinatorCount, 3)
		shape.GatewayCount, shape.ReplicaCount = max(shape.GatewayCount, 2), max(shape.ReplicaCount, 2)
	}
	if err == nil && s.NeedsSplitGraph {
		p.Shape.GraphShardsPerHost = min(p.Shape.GraphShardsPerHost, max(p.Shape.GraphShardCount/splitGroupCount, 1))
	}
	return p, err
}

// NeedsLocalCluster reports whether the schedule controls processes or their files.
func (s *Schedule) NeedsLocalCluster() bool {
	return slices.ContainsFunc(slices.Concat(s.families...), func(member *scenario) bool {
		return slices.ContainsFunc(member.instructions, func(i instruction) bool { return i.action.needsLocalCluster })
	})
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
