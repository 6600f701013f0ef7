package surface

import (
	"context"
	"crypto/ecdh"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/machine"
)

func (t *trial) bridges(ctx context.Context) {
	const bridge = "bridge --root ROOT --listen 127.0.0.1:0 "
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { t.fails(ctx, bridge+"--data fourth --source http://127.0.0.1:7004", 1, "127.0.0.1:7004") })
	r := t.run(ctx, bridge+"--data second --from 3 --to 6 --source "+string(t.Archive))
	t.expect("a second bridge settles its range, and exits", r.Code == 0 && strings.Contains(t.read("second/progress.json"), `"settled":[[3,6]]`), r)
	t.receipts(ctx, "second")
	t.file("second/progress.json", `{"version":1,"sto`)
	r = t.run(ctx, bridge+"--data second --from 3 --to 6 --source "+string(t.Archive))
	t.expect("a bridge whose progress is damaged offers its blocks again", r.Code == 0 && strings.Contains(t.read("second/progress.json"), `"settled":[[3,6]]`), r)
	t.fails(ctx, bridge+"--data third --from 6 --to 3 --source "+string(t.Archive), 2, "")
	t.fails(ctx, bridge+"--data net/bridge --source "+string(t.Archive), 1, "net/bridge")
}

// receipts lists a bridge's receipts, and then those of copies of its folder in which one is forged, or cut.
func (t *trial) receipts(ctx context.Context, dir string) {
	const line = "receipts --root ROOT --data "
	whole := t.run(ctx, line+dir)
	t.expect("receipts lists the signers of a stored block", whole.Code == 0 && strings.Count("\n"+whole.Stdout, "\nbundle 3\t") >= 5, whole)
	r := t.run(ctx, line+"net/bridge")
	t.expect("receipts reads the folder of a running bridge", r.Code == 0 && strings.Count("\n"+r.Stdout, "\nbundle 9\t") >= 5, r)
	t.fails(ctx, line+"missing", 1, "missing")

	file := t.read(dir + "/receipts.1")
	if file == "" {
		return
	}
	forged := []byte(file)
	forged[len(forged)-1] ^= 1
	for name, content := range map[string]string{"forged": string(forged), "cut": file[:len(file)-1]} {
		t.ready(os.Mkdir(name, 0o755))
		t.file(name+"/receipts.1", content)
		r := t.run(ctx, line+name)
		t.expect("receipts leaves out a last receipt that is "+name,
			r.Code == 0 && r.Stdout != "" && r.Stdout != whole.Stdout && strings.HasPrefix(whole.Stdout, r.Stdout), r)
	}
}

// ask is the first datagram of a call, from an address that is not proved.
func ask(id uint64, request []byte) []byte {
	key, _ := ecdh.X25519().NewPrivateKey(make([]byte, 32))
	packet := append(binary.BigEndian.AppendUint64([]byte{0x21}, id), key.PublicKey().Bytes()...)
	packet = append(packet, 0, 0, 0, 0, 0, 0, 0, 0, 0, 192) // no token, and the largest window
	return append(binary.BigEndian.AppendUint16(packet, uint16(len(request))), request...)
}

// requestTypes are the first bytes of the requests that a peer or a bridge takes.
var requestTypes = []byte{
	0x01, 0x02, 0x03, 0x04, 0x05, 0x0d, 0x0e, 0x0f, 0x20, 0x21, 0x22, 0x23, 0x24,
	0x28, 0x29, 0x2a, 0x2b, 0x2c, 0x2d, 0x30, 0x31, 0x32, 0x33, 0x34, 0x35, 0x40, 0x41, 0x42,
}

// datagrams sends one of the devnet's peers junk, and then asks for more than it may send to a stranger.
func (t *trial) datagrams(ctx context.Context) {
	target, random := t.honest[0], t.rand()
	junk, err := net.Dial("udp", target.Addr)
	if !t.ready(err) {
		return
	}
	defer junk.Close()
	for i := range 6000 {
		packet := make([]byte, 1+random.IntN(1<<random.IntN(12)))
		for j := range packet {
			packet[j] = byte(random.Uint32() >> (24 + 7*random.IntN(2)))
		}
		if packet[0] = byte(0x20 + random.IntN(10)); i%2 == 0 {
			packet[0] = requestTypes[random.IntN(len(requestTypes))]
			packet = ask(random.Uint64(), packet)
		}
		if _, err := junk.Write(packet); !t.ready(err) {
			return
		}
		if i%10 == 0 {
			time.Sleep(time.Millisecond)
		}
	}

	conn, err := net.Dial("udp", target.Addr)
	if !t.ready(err) {
		return
	}
	defer conn.Close()
	tried := false
	for block := range byte(8) {
		packet := append(ask(random.Uint64(), []byte{0x04, 0, 0x01, block + 1, 0, 0, 0x80, 0x20, 0, 0}), make([]byte, 160*int(block))...)
		_, err := conn.Write(packet)
		t.ready(err, conn.SetReadDeadline(time.Now().Add(500*time.Millisecond)))
		received, longest := 0, 0
		for reply := make([]byte, 1<<16); err == nil; {
			var n int
			n, err = conn.Read(reply)
			received, longest = received+n, max(longest, n)
		}
		tried = tried || received > len(packet) // and not just a reset
		t.expect("a stranger gets at most three times what it sent", received <= 3*len(packet) && longest <= 1232, received, "for", len(packet))
	}
	t.expect("a peer answers after junk", tried, "no read drew more than it sent")
	for _, path := range []string{"/", "/health", "/ready", "/status", "/metrics"} {
		status, _, err := drive.HTTP(ctx, http.MethodGet, target.HTTP+path, "")
		t.expect("a peer serves "+path, status == http.StatusOK, status, err)
	}
	_, metrics, _ := drive.HTTP(ctx, http.MethodGet, target.HTTP+"/metrics", "")
	for _, name := range []string{"state", "damaged_total", "fewest_copies", "shards"} {
		t.expect("a peer has the metric tracewell_"+name, strings.Contains(string(metrics), "# HELP tracewell_"+name+" "), "none")
	}
}

// drain asks a peer for its contacts 500 times a second, and gives the bits a second that come back beyond a first burst.
func (t *trial) drain(addr string) float64 {
	const burst, lasting = 40_000, 3 * time.Second
	conn, err := net.Dial("udp", addr)
	if !t.ready(err) {
		return 0
	}
	defer conn.Close()
	random, start, received := t.rand(), time.Now(), 0
	for reply := make([]byte, 1<<16); time.Since(start) < lasting; {
		nearest := append(binary.BigEndian.AppendUint64([]byte{0x02}, random.Uint64()), 20)
		_, err := conn.Write(append(ask(random.Uint64(), nearest), make([]byte, 200)...))
		t.ready(err, conn.SetReadDeadline(time.Now().Add(2*time.Millisecond)))
		for err == nil {
			var n int
			n, err = conn.Read(reply)
			received += n
		}
	}
	t.expect("a peer names its contacts to a stranger", received > 0, "nothing")
	return 8 * float64(received-burst) / time.Since(start).Seconds()
}

func running(pid int) bool {
	command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // A zombie has none.
	return len(command) > 0
}

func awaitEnd(ctx context.Context, limit time.Duration, pids ...int) error {
	return drive.Await(ctx, limit, func() error {
		if i := slices.IndexFunc(pids, running); i >= 0 {
			return fmt.Errorf("process %d still runs", pids[i])
		}
		return nil
	})
}

func (t *trial) kill(ctx context.Context, pids ...int) {
	for _, pid := range pids {
		if running(pid) {
			t.ready(syscall.Kill(pid, syscall.SIGKILL))
		}
	}
	t.ready(awaitEnd(ctx, time.Minute, pids...))
}

func (t *trial) withoutSource(ctx context.Context) {
	t.kill(ctx, t.ArchivePID, t.BridgePID)
	t.traces(ctx, "the peers alone give a trace", "trace --root ROOT --json --state alone TX")
}

// silentBootstrap gives new clients a list of 16 in which one peer answers: the first, one in the middle, or the last.
func (t *trial) silentBootstrap(ctx context.Context) {
	var silent []string
	for range 15 {
		conn, err := net.ListenPacket("udp", "127.0.0.1:0")
		if !t.ready(err) {
			return
		}
		defer conn.Close()
		silent = append(silent, conn.LocalAddr().String())
	}
	for _, place := range []int{0, 7, 15} {
		name := fmt.Sprint("silent-", place)
		root := drive.BootstrapFrom([]byte(t.read(t.Root)), slices.Insert(slices.Clone(silent), place, t.honest[4].Addr)...)
		t.traces(ctx, "one live bootstrap peer among 16 is enough", "trace --json TX", "--state", name, "--root", t.file(name+".json", string(root)))
	}
}

// quietJournals waits for each honest peer to give its journal's room back, now that no more blocks come.
func (t *trial) quietJournals(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for _, p := range t.honest {
		t.Log.Probe("a quiet peer keeps at most 1 MiB of journal", drive.Await(ctx, 2*time.Minute, func() error {
			paths, _ := filepath.Glob(filepath.Join(p.Dir, "journal.*.data"))
			if len(paths) != 1 {
				return fmt.Errorf("%s has %d journals", p.Dir, len(paths))
			}
			info, err := os.Stat(paths[0])
			if err == nil && info.Size() > 1<<20 {
				err = fmt.Errorf("%s has %d bytes", paths[0], info.Size())
			}
			return err
		}))
	}
}

// withoutBootstrap traces once through a single bootstrap peer, and again while that peer is paused.
func (t *trial) withoutBootstrap(ctx context.Context) {
	p := t.honest[3]
	line := "trace --json TX --state remembered --root " + t.file("one-peer.json", string(drive.BootstrapFrom([]byte(t.read(t.Root)), p.Addr)))
	t.traces(ctx, "one bootstrap peer is enough", line)
	t.ready(syscall.Kill(p.PID, syscall.SIGSTOP))
	t.traces(ctx, "one trace leaves enough peers behind to do without the bootstrap list", line)
	t.ready(syscall.Kill(p.PID, syscall.SIGCONT))
}

// shrink starts a peer again from its command, with less room than it has used and with a limit on what it sends.
func (t *trial) shrink(ctx context.Context) {
	p := t.honest[1]
	t.kill(ctx, p.PID)
	capacity := machine.FolderSize(p.Dir) / 2
	command := slices.Clone(p.Command[1:])
	command[slices.Index(command, "--capacity")+1] = fmt.Sprint(capacity)
	again, err := t.Program.Start(filepath.Join(t.Out, "shrunk.log"), append(command, "--upload-limit", "100kbit/s")...)
	if !t.ready(err) {
		return
	}
	var status struct {
		ID, Advice string
		Over       int64 `json:"over_capacity_bytes"`
	}
	err = drive.Await(ctx, time.Minute, func() error { return drive.Get(ctx, p.HTTP+"/status", &status) })
	t.expect("a peer's command starts it again", status.ID == p.ID, status.ID, err)
	t.expect("a peer starts over a smaller capacity, and says so", status.Over > 0 && strings.Contains(status.Advice, "--capacity"), status)
	drive.Sleep(ctx, time.Second)
	free, limited := t.drain(t.honest[0].Addr), t.drain(p.Addr)
	t.expect("a peer keeps to its upload limit, which one without a limit passes", limited <= 100e3 && free > 100e3, limited, "and", free)
	// It drops shards only as others prove them.
	_ = drive.Await(ctx, 5*time.Minute, func() error {
		if size := machine.FolderSize(p.Dir); size > capacity {
			return fmt.Errorf("the folder has %d bytes", size)
		}
		return nil
	})
	t.ready(again.Stop())
	size := machine.FolderSize(p.Dir)
	t.expect("a peer keeps to a smaller capacity", size <= capacity, size, "of", capacity)

	other := regexp.MustCompile(`"shard_bits": \d+`).ReplaceAllString(t.read(t.Root), `"shard_bits": 20`)
	t.fails(ctx, "peer --listen 127.0.0.1:7006 --data "+p.Dir+" --root "+t.file("other-network.json", other), 1, "network")
	t.expect("a folder of another network is left as it is", machine.FolderSize(p.Dir) == size, machine.FolderSize(p.Dir), "for", size)
}

func (t *trial) retire(ctx context.Context) {
	p := t.honest[2]
	command, err := t.Program.Start(filepath.Join(t.Out, "retire.log"), "retire", "--data", p.Dir)
	if !t.ready(err) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	t.Log.Probe("a peer retires", errors.Join(command.Wait(ctx), awaitEnd(ctx, 20*time.Second, p.PID)))
	_ = os.Remove(filepath.Join(p.Dir, "retire")) // so that it stays when the devnet starts again
}

func (t *trial) withoutPeers(ctx context.Context) {
	for _, p := range t.Peers {
		t.kill(ctx, p.PID)
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { t.fails(ctx, "status --root ROOT", 1, "") })
	wg.Go(func() { t.fails(ctx, "trace --root ROOT --timeout 1s 7", 3, "unavailable") })
	wg.Go(func() {
		r := t.run(ctx, "trace --root ROOT --timeout 200ms --parallel 1 1..40")
		t.expect("a range stops after 6 unavailable blocks", failed(r, 3, "") && strings.Count(r.Stderr, "refused: unavailable") == 6, r)
	})
	start := time.Now()
	_, got := t.post(ctx, batch(100, func(i int) drive.Call { return callTrace(fmt.Sprintf("0x%064x", i)) }))
	took, refused := time.Since(start), strings.Count(got, `"reason":"unavailable"`)
	t.expect("a whole batch is refused within 8 s", refused == 100 && took <= drive.RefusalLimit, refused, "refusals in", took)
}

// restart kills the devnet, and starts it again on the same folder.
func (t *trial) restart(ctx context.Context) {
	t.Log.Probe("the devnet outlives its peers", t.devnet.Kill())
	t.Log.Probe("a killed devnet leaves no process", awaitEnd(ctx, 10*time.Second, t.GatewayPID))
	t.fails(ctx, strings.Join(t.devnetArgs(t.Seed+1), " "), 1, "seed")
	r := t.Program.Run(ctx, append(t.devnetArgs(t.Seed), "--once")...)
	t.expect("a devnet carries on in its folder", r.Code == 0 && strings.HasPrefix(r.Stdout, "Verified"), r)
	pids, _ := filepath.Glob("/proc/[0-9]*")
	for _, pid := range pids {
		command, _ := os.ReadFile(pid + "/cmdline")
		t.expect("an ended devnet leaves no process", !strings.HasPrefix(string(command), t.Program.Path+"\x00"), string(command))
	}
}
