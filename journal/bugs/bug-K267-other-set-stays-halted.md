# K267: a node outside set 0 stays halted after set 0 has the right disks

- **Found by** an independent tester (a model), as a lead.
- **How it showed.** Set 0 started on an old disk, and a node of set 1 halted because its archive had more. After set 0 had restarted on the right disk, all appends still failed.
- **Cause.** The halt lasted until the node's own restart, although its cause was in another set.
- **Fix** (`tryClearHalt`). A halted node outside set 0 takes no more cuts. It resumes once set 0 has both the archived cut and the node's head, in the same terms. One that has received a cut that only the old disks have must still restart, because its memory holds that history.
- **Test.** `TestOtherSetResumesOnceSet0HasTheRightDisks`.
- **Cost.** Up to two calls in each archive interval while the node is halted.
