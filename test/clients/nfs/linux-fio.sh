# What fio writes through one front-end, it verifies through the other.
verify() {
	local job=(--name="$1" --verify=crc32c --verify_fatal=1 --verify_state_save=0 --fallocate=none "${@:2}")
	fio "${job[@]}" --directory="$A" --do_verify=0 --end_fsync=1
	fio "${job[@]}" --directory="$B" --verify_only
}
verify sequential --rw=write --bs=1M --size=96M
verify random --rw=randwrite --bs=4k --size=8M --direct=1 --ioengine=libaio --iodepth=32
verify unaligned --rw=randwrite --bs=12345 --size=$((12345 * 600)) --numjobs=2
verify mapped --rw=randwrite --bs=64k --size=8M --ioengine=mmap

# Overwrites, mixed with reads.
fio --name=mixed --directory="$A" --rw=randrw --bsrange=512-256k --size=8M --loops=3 --direct=1 \
	--ioengine=libaio --iodepth=8 --verify=crc32c --verify_fatal=1 --verify_state_save=0 --fallocate=none
