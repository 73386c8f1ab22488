# An unknown variant swallowed the next field

A request with an unknown `key_status` got an unsigned *invalid*, and not the signed refusal *unsupported*. An outcome with an
unknown `key_scope` could not be read. The derived decoder of an optional field skips one item after an unknown variant, but
an `index_only` enum has no body, so that item was the next field. Those fields now use `compat::or_default`.

The test is `an_unknown_variant_in_an_optional_field_leaves_the_other_fields_in_place`.
