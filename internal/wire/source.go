package wire

// UnreportedSourceMarker is the marker of a stream that follows a source and has not reported progress. It is the
// lowest, so such a stream is the oldest.
const UnreportedSourceMarker = 1
