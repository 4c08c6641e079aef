# The assistant's own question: from a phone number to documents about the devices of active contracts, in the
# customer's language and a date range, and the customer's own documents. --set vector_set=PREFIX selects real vectors.
extends: local
customer_count: 1000000
document_properties: true
owner_count: 250000
own_documents_per_customer: 2
read_mix:
  key_share: 1
  predicate_share: 1
  filter_share: 0
