package kernel

import "golang.org/x/sys/cpu"

func detectAcceleratedSets() (sets []*Set) {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasFMA {
		return nil
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VNNI {
		sets = append(sets, &Set{
			Name: "vnni", QueryLimit: 127, PanelCost: 1.3,
			selectClusters: selectClustersAVX2, scoreRows: scoreRowsVNNI, screenSketches: screenSketchesVNNI,
			scorePanel: scorePanelVNNI, dotExact: dotExactAVX2,
		})
	}
	// VPMADDUBSW saturates at 32767, and 2*255*CommonQueryLimit is 32640.
	return append(sets, &Set{
		Name: "avx2", QueryLimit: CommonQueryLimit, PanelCost: 4,
		selectClusters: selectClustersAVX2, scoreRows: scoreRowsAVX2, screenSketches: screenSketchesAVX2,
		scorePanel: scorePanelAVX2, dotExact: dotExactAVX2,
	})
}
