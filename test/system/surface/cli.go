package surface

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/machine"
)

func (t *trial) commands(ctx context.Context) {
	const trace, peer = "trace --root ROOT ", "peer --root ROOT --data unused "
	busy := t.honest[0]
	for _, c := range []struct {
		line string
		code int
		says string
	}{
		{"trace 5", 2, "root"},
		{"tarce", 2, "tarce"},
		{trace, 2, ""},
		{trace + t.SampleTx[:65], 2, ""},
		{trace + "TX0", 2, ""},
		{trace + t.SampleTx[:65] + "g", 2, ""},
		{trace + "5:", 2, ""},
		{trace + "5:-1", 2, ""},
		{trace + "9..3", 2, ""},
		{trace + "99999999999999999999", 2, ""},
		{trace + "--timeout 10 5", 2, "timeout"},
		{trace + "--timeout 0s 5", 2, "timeout"},
		{trace + "--parallel 0 1..3", 2, "parallel"},
		{trace + "--parallel 257 1..3", 2, "parallel"},
		{trace + "--evidence - TX", 2, ""},
		{"gateway --root ROOT --listen nonsense", 2, "listen"},
		{trace + "--tracer noSuchTracer 5", 2, "callTracer"},
		{trace + "--tracer-config {withLog} 5", 2, ""},
		{trace + "--evidence no/such/folder/e TX", 1, "no/such/folder"},
		{"trace --root missing.json 5", 1, "missing.json"},
		{"trace --root net 5", 1, "net"},
		{"trace --root net/devnet.json 5", 1, "devnet.json"},
		{trace + "0", 3, "unsupported"},
		{trace + "5:1000", 3, "not_found"},
		{trace + "0x" + strings.Repeat("ab", 32), 3, "not_found"},
		{trace + fmt.Sprint(blocks+1), 3, "too_recent"},
		{trace + "18446744073709551615", 3, "too_recent"},
		{"verify --root ROOT missing", 1, "missing"},
		{"status --root missing.json", 1, "missing.json"},
		{"gateway --root ROOT --listen " + strings.TrimPrefix(string(t.RPC), "http://"), 1, "in use"},
		{peer + "--listen " + busy.Addr, 1, "in use"},
		{peer + "--listen 127.0.0.1:7001 --http " + strings.TrimPrefix(busy.HTTP, "http://"), 1, "in use"},
		{peer + "--listen 127.0.0.1:99999", 2, "listen"},
		{peer + "--capacity lots", 2, "capacity"},
		{peer + "--upload-limit 10mb", 2, "upload-limit"},
		{peer + "--upload-limit 50kbit/s", 2, "upload-limit"},
		{"peer --root ROOT --listen 127.0.0.1:7002 --data " + busy.Dir, 1, busy.Dir},
		{"retire --data missing", 1, "missing"},
		{"devnet --peers 4", 2, "peers"},
		{"devnet --dishonest junk=1.5", 2, ""},
		{"devnet --dishonest rude=0.1", 2, "rude"},
		{strings.Join(t.devnetArgs(t.Seed), " "), 1, ""},
		{"larchain run 60zz", 2, ""},
	} {
		t.fails(ctx, c.line, c.code, c.says)
	}
	t.traces(ctx, "a hash in capitals", trace+"--json", "0x"+strings.ToUpper(t.SampleTx[2:]))
	t.traces(ctx, "a hash pasted with white space", trace+"--json", " "+t.SampleTx+"\r\n")
	r := t.run(ctx, trace+"TX")
	t.expect("a readable trace in a pipe has no colour", r.Code == 0 && strings.HasPrefix(r.Stdout, "Verified") && !strings.Contains(r.Stdout, "\x1b"), r)
	r = t.run(ctx, "larchain run --input 0x0102 365f5f37365ff3")
	t.expect("larchain run prints the output", r.Code == 0 && r.Stdout == "0x0102\n", r)

	r = t.run(ctx, "larchain run --trace 5f5ffd")
	t.expect("larchain run traces code that reverts, and exits with 0", r.Code == 0 && strings.Contains(r.Stderr, `"opName":"REVERT"`), r)
	r = drive.Program{Path: "env"}.Run(ctx, "TRACEWELL_ROOT="+t.Root, t.Program.Path, "trace", "--json", t.SampleTx)
	t.expect("TRACEWELL_ROOT names the root file", r.Outcome().Digest == t.sample, r)
	_, err := os.Stat("cache/tracewell")
	t.Log.Probe("the default state folder is in the user's cache", err)
}

// fields decodes a command's JSON, and expects it to have the named fields.
func (t *trial) fields(ctx context.Context, line, names string) (got map[string]json.RawMessage) {
	r := t.run(ctx, line)
	err := json.Unmarshal([]byte(r.Stdout), &got)
	missing := slices.DeleteFunc(strings.Fields(names), func(name string) bool { return got[name] != nil })
	t.expect(fmt.Sprintf("%q prints its documented fields", line), r.Code == 0 && len(missing) == 0, "no", missing, err, r)
	return got
}

// reports reads what "status" and "larchain stats" say of the devnet and its chain.
func (t *trial) reports(ctx context.Context) {
	stats := t.fields(ctx, fmt.Sprintf("larchain stats --json --seed %d --blocks %d", t.Seed, blocks),
		"blocks empty_blocks transactions witness_bytes witness_bytes_code_inlined largest_witness_bytes codes code_bytes block_bytes hot_block_share root state_root")
	t.expect("a seed fixes the root", strings.Contains(t.read(t.Root), `"root": `+string(stats["root"])+","), string(stats["root"]))

	census := t.fields(ctx, "status --root ROOT --json",
		"peers hosts failing_peers newest_block stored shards_by_copies lost_blocks lost_locator_shards loading")
	var stored struct{ First, Last int }
	var lost []any
	t.expect("status finds every block", json.Unmarshal(census["stored"], &stored) == nil && stored.First == 1 && stored.Last == blocks &&
		json.Unmarshal(census["lost_blocks"], &lost) == nil && len(lost) == 0, stored, lost)

	r := t.run(ctx, "status --root ROOT --json --block 5")
	var status struct{ Holders []struct{ ID, Addr string } }
	t.expect("status lists a block's holders", json.Unmarshal([]byte(r.Stdout), &status) == nil && len(status.Holders) >= 5, r)
	for _, p := range t.Peers {
		if p.Behaviour == "junk" || p.Behaviour == "forget" {
			t.expect("status lists no peer that cannot prove a block", !strings.Contains(r.Stdout, p.ID), p.Behaviour, r)
		}
	}
}

func (t *trial) rootFiles(ctx context.Context) {
	root := t.read(t.Root)
	t.expect("a root file is under 4 KB", len(root) < 4000, len(root))
	wide := []byte{0xff, 0xfe}
	for _, c := range root {
		wide = binary.LittleEndian.AppendUint16(wide, uint16(c))
	}
	for name, text := range map[string]string{
		"notepad": "\ufeff" + strings.ReplaceAll(root, "\n", "\r\n"),
		"utf16":   string(wide),
	} {
		t.traces(ctx, "a root file saved as "+name, "trace --json TX --root", t.file(name+".json", text))
	}
	for name, text := range map[string]string{
		"empty":         "",
		"cut":           root[:len(root)/2],
		"twice":         root + root,
		"unknown-field": strings.Replace(root, "{", `{"extra": 1,`, 1),
		"next-version":  strings.Replace(root, `"version": `, `"version": 1`, 1),
		"weak-quorum":   strings.Replace(root, `"quorum": 3`, `"quorum": 2`, 1),
		"other-size":    strings.Replace(root, `"size": `, `"size": 1`, 1),
		"other-chain":   strings.Replace(root, `"chain_id": `, `"chain_id": 1`, 1),
	} {
		t.fails(ctx, "trace TX --root "+t.file(name+".json", text), 1, name)
	}
	// The bootstrap list stays whole, so that nothing is sent to an address that is not the devnet's.
	random, from := t.rand(), strings.Index(root, `"attesters"`)
	for range 30 {
		text := []byte(root)
		text[from+random.IntN(len(text)-from)] ^= 1 << random.IntN(8)
		r := t.run(ctx, "trace --json --timeout 2s TX --root", t.file("flipped.json", string(text)))
		t.expect("a flipped bit in the root file gives no wrong trace", r.Outcome().Digest == t.sample || failed(r, 1, "") || failed(r, 3, ""), r)
	}
}

// fork is the node of a history that the devnet's attesters' keys have signed, and that the peers do not have.
const fork = drive.Node("http://127.0.0.1:7003")

// startFork has the devnet's keys, which then run in two places, sign a new chain up to a block. Its root file is NAME.json.
// They sign no later block, since with that file they would ask the peers.
func (t *trial) startFork(ctx context.Context, name string, last int) (stop func(), ok bool) {
	faulty, root := drive.Attesters(name), name+".json"
	if !t.ready(faulty.Init(ctx, t.Program, "net/attesters")) {
		return func() {}, false
	}
	args := strings.Fields(fmt.Sprintf("larchain node --attesters %s --seed %d --blocks %d --block-interval 0 --block-scale 0.5 --listen 127.0.0.1:7003"+
		" --root-out %s --hosts address --bootstrap %s --shard-bits %s",
		faulty.List(), t.Seed, last, root, t.honest[0].Addr, regexp.MustCompile(`"shard_bits": (\d+)`).FindStringSubmatch(t.read(t.Root))[1]))
	node, err := t.Program.Start(filepath.Join(t.Out, name+".log"), args...)
	started, unstarted := faulty.Start(t.Program, t.Out, root, fork, t.Seed)
	if err == nil {
		started = append(started, node)
	}
	stop = func() {
		for _, p := range started {
			t.ready(p.Stop())
		}
	}
	return stop, t.ready(err) && t.ready(unstarted) && t.ready(drive.Await(ctx, time.Minute, func() error {
		_, err := os.Stat(root)
		return err
	}))
}

// forkedRoot tries the root file of a fork, and a fork as a bridge's source.
func (t *trial) forkedRoot(ctx context.Context) {
	stop, ok := t.startFork(ctx, "fork", blocks/2)
	if stop(); !ok {
		return
	}
	// Both root files lead to one peer, so a ban on it would leave the second with no way in.
	// A junk peer may answer with a later block, whose signed checkpoint shows the fork itself.
	forked := t.run(ctx, "trace --root fork.json --timeout 2s --state mixed 1..8")
	t.expect("a root file of another history is refused", failed(forked, 3, "invalid_proof") || failed(forked, 3, "conflicting_checkpoints"), forked)
	r := t.run(ctx, "trace --state mixed 5 --root", t.file("one-way.json", string(drive.BootstrapFrom([]byte(t.read(t.Root)), t.honest[0].Addr))))
	t.expect("a root file of another history gets no peer banned for the right one", r.Code == 0, r)
	t.fails(ctx, "trace --root fork.json --timeout 3s --state fork-state "+fmt.Sprint(blocks), 3, "conflicting_checkpoints")
	t.run(ctx, "trace --root ROOT --evidence pinned.evidence 5")
	t.fails(ctx, "verify --root fork.json pinned.evidence", 3, "conflicting_checkpoints")
	stop, ok = t.startFork(ctx, "longer-fork", blocks+blocks/2) // A source behind the pin is waited for.
	defer stop()
	if ok {
		t.fails(ctx, "bridge --root ROOT --data fork-bridge --listen 127.0.0.1:0 --to 5 --source "+string(fork), 1, "")
	}
}

func (t *trial) stateFolder(ctx context.Context) {
	const line = "trace --root ROOT --json TX --state "
	t.traces(ctx, "a new state folder", line+"state")
	random := t.rand()
	for range 5 {
		files, _ := filepath.Glob("state/*/*")
		for _, file := range files {
			t.ready(machine.Damage(file, random))
		}
		t.traces(ctx, "a damaged state folder", line+"state")
	}
}

// checksummed ends an evidence file.
func checksummed(body []byte) string {
	return string(binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)))
}

func (t *trial) evidence(ctx context.Context) {
	const verify = "verify --root ROOT --json "
	t.traces(ctx, "trace writes evidence", "trace --root ROOT --json --evidence tx.evidence TX")
	t.traces(ctx, "verify prints the same trace", verify+"tx.evidence")
	good, random := t.read("tx.evidence"), t.rand()
	if len(good) < 100 {
		return
	}
	for range 40 {
		body := []byte(good[:len(good)-4])
		body[random.IntN(min(len(body), 1<<(5+random.IntN(16))))] ^= 1 << random.IntN(8)
		r := t.run(ctx, verify, t.file("forged.evidence", checksummed(body)))
		t.expect("forged evidence is not accepted", failed(r, 1, "") || failed(r, 3, ""), r)
	}
	t.fails(ctx, verify+t.file("cut.evidence", good[:len(good)-1]), 3, "damaged")
	later := []byte(good[:len(good)-4])
	later[len("tracewell evidence\n")] = 4
	t.fails(ctx, verify+t.file("later.evidence", checksummed(later)), 3, "unsupported")
	block := t.run(ctx, "trace --root ROOT --json --evidence block.evidence 6")
	again := t.run(ctx, verify+"block.evidence")
	t.expect("a whole block has evidence", block.Code == 0 && again.Code == 0 && again.Stdout == block.Stdout, block, again)

	theirs := t.run(ctx, verify+"tx.evidence").Stdout
	r := t.run(ctx, "verify --root ROOT tx.evidence --compare", t.file("same.json", `{"jsonrpc":"2.0","id":1,"result":`+theirs+"}"))
	t.expect("--compare accepts the same trace", r.Code == 0, r)
	r = t.run(ctx, "verify --root ROOT tx.evidence --compare", t.file("other.json", strings.Replace(theirs, `"gasUsed":"0x`, `"gasUsed":"0x1`, 1)))
	t.expect("--compare names a difference", r.Code == 1 && strings.Contains(r.Stdout, "gasUsed"), r)
}

func (t *trial) batches(ctx context.Context) {
	const line = "trace --root ROOT --out blocks.jsonl 1..30"
	r := t.run(ctx, line+" --resume")
	whole := t.read("blocks.jsonl")
	t.expect("a range gets a line for each block", r.Code == 0 && strings.Count(whole, "\n") == 30, r)
	for text := range strings.Lines(whole) {
		var got struct {
			Block  uint64
			Result json.RawMessage
		}
		var want json.RawMessage
		t.ready(json.Unmarshal([]byte(text), &got),
			t.Archive.Do(ctx, drive.NewCall("debug_traceBlockByNumber", drive.Hex(got.Block), drive.Tracer("callTracer")), &want))
		t.expect("a line holds the archive's trace", string(got.Result) == string(want), "another for block", got.Block)
	}
	r = t.run(ctx, line)
	t.expect("--out overwrites nothing", r.Code > 0 && t.read("blocks.jsonl") == whole, r)
	r = t.run(ctx, line+" --resume --tracer 4byteTracer")
	t.expect("--resume refuses another tracer's file", r.Code > 0 && t.read("blocks.jsonl") == whole, r)
	t.ready(os.Truncate("blocks.jsonl", int64(len(whole)/2)))
	r = t.run(ctx, line+" --resume")
	t.expect("--resume completes a file that was cut", r.Code == 0 && t.read("blocks.jsonl") == whole, r)

	r = t.run(ctx, fmt.Sprintf("trace --root ROOT %d..%d", blocks-1, blocks+1000))
	t.expect("a range stops at the newest block", r.Code == 3 && strings.Count(r.Stdout, "\n") == 2, r)
	sheet := fmt.Sprintf("\ufeffNote,Transaction Hash\r\n\"a, b\",%s\r\n\r\nagain,%[1]s\r\n", t.SampleTx)
	r = t.run(ctx, "trace --root ROOT --hashes", t.file("sheet.csv", sheet))
	t.expect("--hashes reads a spreadsheet", r.Code == 0 && strings.Count(r.Stdout, "\n") == 1, r)
	t.fails(ctx, "trace --root ROOT --hashes "+t.file("typo.txt", t.SampleTx+"\n"+t.SampleTx[:60]+"\n"), 1, "line 2")
}
