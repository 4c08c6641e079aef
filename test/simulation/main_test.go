package simulation_test

import (
	"flag"
	"log"
	"runtime"
	"strconv"
	"testing"
)

// cpusPerSimulation leaves most CPUs to the packages that go test runs beside this one. Each simulation saturates one,
// and their real clusters have real timeouts.
const cpusPerSimulation = 4

func TestMain(m *testing.M) {
	// m.Run parses the command line later, so -parallel takes precedence.
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.NumCPU()/cpusPerSimulation, 1))); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
