package assisted

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// In testBatch, the x of a helper is its seat.
const sender, receiver seat.Index = 0, 6

var testBatch = Batch{Sender: sender, Receiver: receiver, ID: 1, Count: 2}

type route struct {
	from, to seat.Index
	kind     Kind
}

// batchRun is a finished batch, with all that an attacker could have recorded or copied.
type batchRun struct {
	parties [seat.Count]*Party
	halves  [seat.Count][]vole.Half
	traffic map[route][]byte
	// copies holds each party as it was before its last message.
	copies [seat.Count]Party
}

// runBatch delivers the messages in order, each after a call of edit.
func runBatch(t testing.TB, batch Batch, edit func(r *batchRun, at route, body []byte)) *batchRun {
	r := &batchRun{traffic: map[route][]byte{}}
	var queue []route
	sendMessages := func(from seat.Index, messages []Message) {
		for _, message := range messages {
			at := route{from, message.To, message.Kind}
			r.traffic[at], queue = message.Body, append(queue, at)
		}
	}
	for self := range seat.Full.All() {
		party, offers := NewParty(batch, self)
		r.parties[self] = party
		sendMessages(self, offers)
	}
	for ; len(queue) > 0; queue = queue[1:] {
		at := queue[0]
		if edit != nil {
			edit(r, at, r.traffic[at])
		}
		r.copies[at.to] = *r.parties[at.to]
		r.copies[at.to].replySums = slices.Clone(r.copies[at.to].replySums)
		messages, halves, err := r.parties[at.to].HandleMessage(at.from, at.kind, r.getBody(at))
		require.NoError(t, err)
		r.halves[at.to] = halves
		sendMessages(at.to, messages)
	}
	return r
}

func (r *batchRun) getBody(at route) []byte { return slices.Clone(r.traffic[at]) }

// computeError returns c + d - chi*a for element i of a VOLE.
func computeError(sent, received *vole.Half, i int) *secp256k1.Scalar {
	product := secp256k1.NewScalar().Multiply(&sent.Factors[i], &received.Factors[0])
	return product.Subtract(secp256k1.NewScalar().Add(&sent.Shares[i], &received.Shares[i]), product)
}

func TestHalvesAreDistinctSharesOfTheProducts(t *testing.T) {
	batches := []Batch{{Sender: 3, Receiver: 2, Count: MaxCount}, {Sender: 3, Receiver: 2, Count: 2*chunkLength + 5}}
	for s := range seat.Full.All() {
		for r := range seat.Full.Without(s).All() {
			batches = append(batches, Batch{Sender: s, Receiver: r, Count: 2})
		}
	}
	seen := map[[32]byte]bool{}
	for _, batch := range batches {
		r := runBatch(t, batch, nil)
		require.Len(t, r.traffic, 38)
		for index := range batch.Count {
			sent, received := &r.halves[batch.Sender][index], &r.halves[batch.Receiver][index]
			require.Equal(t, sent.Key, received.Key)
			for i := range vole.Length {
				require.EqualValues(t, 1, computeError(sent, received, i).IsZero())
			}
			for _, value := range [][]byte{sent.Key[:], sent.Factors[0].Bytes(), sent.Factors[1].Bytes(), received.Factors[0].Bytes(), sent.Shares[0].Bytes(), sent.Shares[1].Bytes()} {
				require.False(t, seen[[32]byte(value)])
				seen[[32]byte(value)] = true
			}
		}
	}
}

func TestInvalidMessagesHaveNoEffect(t *testing.T) {
	other := runBatch(t, testBatch, nil)
	r := runBatch(t, testBatch, func(r *batchRun, at route, body []byte) {
		invalidBodies := [][]byte{nil, r.getBody(at)[1:], append(r.getBody(at), 0), make([]byte, len(body))}
		if at.kind != KindOffer {
			altered := r.getBody(at)
			altered[len(altered)-1] ^= 1
			invalidBodies = append(invalidBodies, altered, other.getBody(at))
		}
		for _, invalid := range invalidBodies {
			_, _, err := r.parties[at.to].HandleMessage(at.from, at.kind, invalid)
			require.ErrorIs(t, err, ErrInvalid, "%+v", at)
		}
		_, _, err := r.parties[at.to].HandleMessage(at.from, KindCount, body)
		require.ErrorIs(t, err, ErrInvalid)
	})
	require.EqualValues(t, 1, computeError(&r.halves[sender][0], &r.halves[receiver][0], 0).IsZero())
}

func TestPartiesOfDifferentBatchesHaveNoChannel(t *testing.T) {
	for _, edit := range []func(*Batch){
		func(b *Batch) { b.Group[0]++ }, func(b *Batch) { b.Sender++ }, func(b *Batch) { b.ID++ }, func(b *Batch) { b.Count++ },
	} {
		other := testBatch
		edit(&other)
		party, offers := NewParty(testBatch, receiver)
		helper, _ := NewParty(other, 3)
		answers, _, err := helper.HandleMessage(receiver, KindOffer, offers[3].Body)
		require.NoError(t, err)
		_, _, err = party.HandleMessage(3, KindAnswer, answers[0].Body)
		require.ErrorIs(t, err, ErrInvalid)
	}
}

func BenchmarkBatch(b *testing.B) {
	batch := testBatch
	batch.Count = MaxCount
	for b.Loop() {
		runBatch(b, batch, nil)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*MaxCount), "ns/VOLE")
}
