package kernel

import "math/bits"

// PartitionKeys moves the keys that are at least pivot to the front, without a branch, and returns their count.
func PartitionKeys[Key ~uint64](keys []Key, pivot Key) (count int) {
	for i, value := range keys {
		keys[i], keys[count] = keys[count], value
		_, isBelow := bits.Sub64(uint64(value), uint64(pivot), 0)
		count += int(1 - isBelow)
	}
	return count
}

// KeepKeys returns, in the memory of keys, those that are at least pivot. It is faster than PartitionKeys.
func KeepKeys[Key ~uint64](keys []Key, pivot Key) []Key {
	count := 0
	for _, value := range keys {
		keys[count] = value
		_, isBelow := bits.Sub64(uint64(value), uint64(pivot), 0)
		count += int(1 - isBelow)
	}
	return keys[:count]
}

// SelectHighestKeys moves the count highest of keys to the front.
func SelectHighestKeys[Key ~uint64](keys []Key, count int) {
	for count > 0 && count < len(keys) {
		first, middle, last := keys[0], keys[len(keys)/2], keys[len(keys)-1]
		pivot := max(min(first, middle), min(max(first, middle), last))
		higherCount := PartitionKeys(keys, pivot)
		if higherCount == len(keys) {
			// The pivot is the lowest key. Those equal to it go last, in any order.
			if higherCount = PartitionKeys(keys, pivot+1); higherCount <= count || pivot+1 == 0 {
				return
			}
		}
		if higherCount > count {
			keys = keys[:higherCount]
		} else {
			keys = keys[higherCount:]
			count -= higherCount
		}
	}
}
