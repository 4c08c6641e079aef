# K312: edges were not copied again after a change of an overlapping node mapping

Found by a developer (a model), from a lead in the code.

**How it showed.** With the node templates `c-{id}` and `c-x{id}`, an edge to `c-xa` stayed after the second id became text, and led to the other table's node. After the reverse change, an edge that had become valid stayed omitted. The same happened when the node mapping of the edge's own end was added or removed.

**Cause.** Which ends are valid depends on the key spaces of the nodes. The version of the edge's table covered only the shapes of the other templates.

**Fix.** A plan copies a table whose edge can fit another node template if a node key space with a common prefix differs from the saved ones. An interrupted copy that an earlier version staged without that table is discarded.

**Test.** `TestEdgesAreCopiedIfAnOverlappingNodeIDIsRetyped`, `TestEdgesAreCopiedIfTheNodeMappingOfTheirEndIsAddedOrRemoved`.

**Cost.** That copy. No format changes. Edges that an earlier version left wrong stay until their table is copied.
