package faults

import (
	"context"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func loadSchedule(t *testing.T, name string) *Schedule {
	t.Helper()
	schedule, err := Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return schedule
}

func TestEmbeddedSchedulesFitEveryProfile(t *testing.T) {
	for _, name := range ListNames() {
		schedule := loadSchedule(t, name)
		for _, profileName := range []string{"smoke", "local", "peer", "full"} {
			p, err := schedule.LoadProfile(profileName, time.Minute)
			if err != nil {
				t.Fatalf("schedule %s: %v", name, err)
			}
			if schedule.NeedsReplication && (p.Shape.CoordinatorCount < 3 || p.Shape.ReplicaCount < 2) {
				t.Errorf("schedule %s on profile %s has shape %+v: expected replication", name, profileName, p.Shape)
			}
		}
	}
}

func TestInvalidSchedulesNameTheirMistake(t *testing.T) {
	withStep := func(step string) string { return "duration: 1s\nscenarios: [{name: a, steps: [" + step + "]}]" }
	for content, expected := range map[string]string{
		"scenarios: []":                 "duration is 0s",
		"duration: 1s":                  "scenarios is empty",
		"duration: 1s\nscenario: []":    `unknown key "scenario"`,
		"duration: 1s\ninclude: [none]": `include has "none"`,
		withStep(""):                    "at least one step",
		withStep("reboot all"):          `action is "reboot"`,
		withStep("kill"):                `kill has 0 arguments: expected "NODES"`,
		withStep("kill a b"):            "kill has 2 arguments",
		withStep("wait 3"):              "missing unit",
		withStep("read-lease NaN"):      `number is "NaN"`,
	} {
		if _, err := parseSchedule([]byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("schedule %q: error is %v, expected one with %q", content, err, expected)
		}
	}
}

func TestTemplatesExpandToEveryCombination(t *testing.T) {
	var steps []string
	for round := range loadSchedule(t, "coordinator-failover").planRounds(1, time.Minute) {
		if len(round) != 1 || round[0].timeFactor != 2 {
			t.Fatalf("round is %+v: expected one scenario with doubled times", round)
		}
		steps = append(steps, round[0].scenario.instructions[0].line)
	}
	slices.Sort(steps)
	if len(slices.Compact(steps)) != 12 || !slices.Contains(steps, "pause-at leader coordinator-leader coordinator-after-commit") {
		t.Errorf("the first steps are %q: expected 3 faults at each of 4 failpoints", steps)
	}
}

func takeRounds(schedule *Schedule, seed uint64, count int) (rounds [][]plannedScenario) {
	for round := range schedule.planRounds(seed, time.Minute) {
		if rounds = append(rounds, round); len(rounds) == count {
			break
		}
	}
	return rounds
}

func TestRandomRoundsFollowTheSeedAndStayInTheFaultModel(t *testing.T) {
	schedule := loadSchedule(t, "random")
	rounds := takeRounds(schedule, 7, 5000)
	if !slices.EqualFunc(rounds, takeRounds(schedule, 7, 5000), slices.Equal) || reflect.DeepEqual(rounds[:5], takeRounds(schedule, 8, 5)) {
		t.Error("expected equal rounds for equal seeds only")
	}
	drawn, overlapCount := map[*scenario]bool{}, 0
	for _, round := range rounds {
		var locks []string
		for _, planned := range round {
			drawn[planned.scenario] = true
			if len(planned.scenario.locks) == 0 && len(round) > 1 || slices.ContainsFunc(planned.scenario.locks, func(lock string) bool { return slices.Contains(locks, lock) }) {
				t.Fatalf("scenario %s overlaps with one that shares its locks", planned.scenario.name)
			}
			locks = append(locks, planned.scenario.locks...)
		}
		overlapCount += len(round) - 1
	}
	if all := slices.Concat(schedule.families...); len(drawn) != len(all) || overlapCount == 0 {
		t.Errorf("%d of %d scenarios were drawn, with %d overlaps: expected all, and some", len(drawn), len(all), overlapCount)
	}
}

func TestWaitUntilEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	if err := waitUntil(ctx, func() error { cancel(); return os.ErrNotExist }); err == nil {
		t.Error("a condition that never held was reported as met")
	}
}
